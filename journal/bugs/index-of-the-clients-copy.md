# An index was believed of a file on which it had not been proved

**How it showed.** The workers had another BAM file at the client's path, with its length and time of writing. `--regions` then skipped by the client's index, and
the job committed rows that neither file has. A file that was replaced between the proof and the first read did the same, on one machine too.

**Cause.** The [proof](index-of-other-reads.md) is of the client's file, but its chunks were applied to any file of that name and length.

**Fix.** The options name each proved file's inode and `ctime`. A mapper that finds others reads the whole of its split first, and fails the job if a read that the
job wants lies outside the chunks. It then counts by the chunks as before, so that its split joins up with those of workers that see the proved file.

**Test.** `an_index_serves_equal_copies_of_its_file_and_no_other_file` and `an_index_is_not_believed_of_a_file_that_has_taken_the_place_of_the_proved_one`.

**Cost.** A worker with a copy of its own, or a mount that numbers inodes differently, gains nothing from an index. Nothing changes for the others.

**A second fix.** That look guessed where a split's first record begins, and nothing confirmed the guess. A file that replaced the proved one, and had bytes like a record at the start of each
block, lost reads with status 0. Now nothing is guessed. The file's first split reads all of it from the header on, then reads it by the chunks, and fails the job unless both find the wanted reads at the same
offsets. That also catches a chunk that begins inside a read. The other splits check nothing, since [all runs are of the same bytes](whole-files-of-two-versions.md). The test is
`a_file_that_takes_the_proved_ones_place_cannot_mislead_the_check_of_the_index`.

It costs time where the first split is mapped from a copy: one thread then reads the whole file, as the client did for the proof. The other splits of a copy now gain from the index. Damage in a part of
that copy which is skipped now counts as bad input. This was not timed.

**Left.** Nothing that is known.

An independent attempt to break this gave the workers equal copies of BAM files with spliced, clipped and unmapped reads, under a `.bai` and a `.csi`, with four sets of regions and
two sizes of split. None was refused, and all gave one machine's output. After the second fix, another gave three workers a copy that took 130 s to read once. The first split needed
almost four minutes and was not given up, and the job committed one machine's output.
