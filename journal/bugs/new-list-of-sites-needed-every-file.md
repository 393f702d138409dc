# One more listed site needed every file

**Found by** an independent test of archived reads.

**How it showed.** A night with `--only-sites` and a new list failed for an archived file, even beside a store of the whole genome.

**Cause.** Each list had a store of its own, with only its sites.

**Fix.** Such a job uses and fills the whole genome's store. A narrow store that exists already goes on serving its list.

**Test.** `a_store_that_listed_sites_have_made_serves_any_other_list`.

**Cost.** The night counts its new files whole, needs `--skip-unknown` for contigs that the reference lacks, and reports no read counters.
