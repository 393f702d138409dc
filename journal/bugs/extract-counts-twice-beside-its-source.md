# An extract counted twice beside its source

**Found by** an independent test of the counts and questions. The same for pieces by region was a known issue.

**How it showed.** `samtools view ann.bam chr1:600000-601000` lay beside `ann.bam`. The job succeeded without a warning, and Ann's depth in that gene was doubled. So was the depth on the border of two pieces that were cut by region.

**Cause.** Only fixed samples of the two files' reads were compared, and the large file's had no read there.

**Fix.** Files that give one sample reads of one read group in the same places are [read again and compared](../same-reads-twice.md#read-by-read), on one machine, on a cluster and by a folder's `add`. [Some extracts](../same-reads-twice.md#left) are still missed.

**Test.** `a_few_reads_of_a_large_file_are_found_beside_it_and_its_chunks_pass`, `pieces_that_both_have_the_reads_across_their_border_are_refused`, `an_extract_is_refused_beside_its_source_wherever_the_two_lie` and `a_folder_refuses_an_extract_of_a_file_that_is_at_hand_and_needs_none_that_is_archived`.
Two tests had asserted that pieces by region are accepted, and count those reads twice. They were replaced.

**Cost.** Pieces by region that share a read are now refused. Chunks of one run, and lanes with one ID, are read a second time unless each has over a million reads. A file's record grows by about 12 bytes for each of up to 64 contigs. None of this was timed.
