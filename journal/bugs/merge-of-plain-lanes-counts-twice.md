# A merge of many plain lanes counted twice beside them

**Found by** an independent test of [the samples of reads](../same-reads-twice.md), before their release.

**How it showed.** A merge into one read group passed beside its eight lanes of one amplicon in 7 of 12 tries. So did one without names beside twelve lanes with flat qualities, in 3 of 4. df2fab9d refused them all.

**Cause.** The search for lanes that add up to a file had been deleted. No single lane had enough of the merge's sampled reads to be recognized.

**Fix.** Each file is compared with the sum of its sample's other files, and with that of all but one. That takes one look-up for each file. With two or more files that are no part of the merge, only the sampled reads decide.

**Tests.** `a_merge_into_one_group_is_refused_beside_all_its_lanes_however_plain_their_reads` and `equal_files_and_groups_are_found_by_their_sums_alone`.

**Cost.** No format changes. The time was not measured.
