# An index of other reads was believed

**How it showed.** After `mv complete.bam s.bam`, the old `.bai` made `--regions` give no rows, with exit 0. Some indexes
with one changed byte lost rows too.

**Cause.** Only the times of writing were compared. Nothing checked the index against the file.

**Fix.** The index must not be older by `ctime` either. Its chunks must cover the file without a hole, in the order of their
bins. Sixteen reads must lie in the bins that it gives them, and no placed read may follow those that it knows. The reads at
both ends of each skipped stretch must show that no read in it begins in a region. Reads that reach into a region are found
by the bins and by the linear index, so that damage to one loses nothing. If any check fails, the whole file is read.

Those checks only sample the file. A newer index of a file with the same offsets, in which one read had a longer intron or another
place, passed them and hid that read. So an index that passes is now *proved*: the client reads the whole file, and checks that every query which overlaps
a read would find it, and that every offset at which a query may begin is a read's start. The proof does not depend on the regions. It is remembered
in the user's cache under the index's hash and the file's device, inode, length, `mtime` and `ctime`, with the same care as the packed reference.

**Test.** `an_index_of_other_reads_is_ignored_even_if_it_is_newer_than_the_file`, `an_index_that_is_wrong_about_a_single_read_is_ignored` and
`no_changed_byte_of_an_index_loses_a_read_or_fails_the_job`. The plain model now puts a stale index beside each BAM that has
no sound one, and moves single reads under an index.

**Attacked.** An independent check put a newer index of other reads beside a BAM as `x.bai`, as a link to a `.csi`, as a `.csi` with other bins beside
the right `.bai`, and as a `.bai` beside the right `.csi`. Each gave the rows of the SAM file under `--regions`.

**Cost.** The first job with `--regions` reads each indexed file whole on the client, one thread to a file and outside the slots. It does so for
[32 GiB at most](proofs-by-the-clock-change-a-repeat.md), and the workers read the other files whole.
One region of 295 MB of BAM took 2 s of CPU the first time, and 0.05 s after that, as before (one run each, on a busy machine).
A file under 4 MiB, or on a file system that may hide a write, is proved by every job. A file that was changed after its index, even by `chmod`, is read whole.

An independent check read the proof and the key under which it is remembered, and found no way to lose a read. Indexes from both of htsjdk's ways to write
one were proved, and gave the rows of the whole file. It found [three faults](proofs-by-the-clock-change-a-repeat.md) in how long the client may prove.
