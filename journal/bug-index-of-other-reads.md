# An index of other reads was believed

**How it showed.** After `mv complete.bam s.bam`, the old `.bai` made `--regions` give no rows, with exit 0. Some indexes
with one changed byte lost rows too.

**Cause.** Only the times of writing were compared. Nothing checked the index against the file.

**Fix.** The index must not be older by `ctime` either. Its chunks must cover the file without a hole, in the order of their
bins. Sixteen reads must lie in the bins that it gives them, and no placed read may follow those that it knows. The reads at
both ends of each skipped stretch must show that no read in it begins in a region. Reads that reach into a region are found
by the bins and by the linear index, so that damage to one loses nothing. If any check fails, the whole file is read.

**Test.** `an_index_of_other_reads_is_ignored_even_if_it_is_newer_than_the_file` and
`no_changed_byte_of_an_index_loses_a_read_or_fails_the_job`. The plain model now puts a stale index beside each BAM that has
no sound one.

**Cost.** The client inflates two or three blocks for each chunk. A file that was changed after its index, even by `chmod`,
is read whole. What is skipped cannot be proved without reading it: a newer index of a file with the same offsets, and the
same places at all checked reads, still passes.
