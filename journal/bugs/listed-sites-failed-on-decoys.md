# A night on listed sites failed for reads on a decoy

**Found by** an independent test of how a store keeps a file's last counts.

**How it showed.** `--only-sites --deliver changes` failed for a file with reads on a contig that the reference lacks, which version 8 had counted. On a full store that was made with `--skip-unknown`, it asked for the archived files.

**Cause.** Such a job had begun to count whole files for its store, and with that to check all of their reads.

**Fix.** It skips a contig that cannot be one of the reference's under another name, and the note says so, so that the member serves any list. Other reads that cannot be counted are passed over if they lie outside the sites, and the member then serves only that list. A store that an earlier release made with `--skip-unknown` still needs that option.

**Test.** `listed_sites_pass_over_decoys` and `listed_sites_fail_only_for_a_contig_that_may_have_one_of_them`.
