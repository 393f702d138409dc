# A night on listed sites made the next export a backup of those sites alone

**Found by** an independent test of how a store keeps a file's last counts.

**How it showed.** After one `--only-sites --deliver changes` on the whole genome's store, an export to the usual folder was refused. An export to a new one restored a store with which no job on the whole genome could run. The listing also said `0 lacking` for a file that had been counted in part.

**Cause.** That job became the store's own, and the listing and the exports go by that one.

**Fix.** It becomes that only in a store that has had no night on the whole genome.

**Test.** `an_export_after_a_night_on_listed_sites_restores_the_whole_genome` and `a_file_that_only_listed_sites_have_counted_is_lacking_for_the_whole_genome`.
