# Regions skipped CRAM slices that had their reads

**How it showed.** An unsorted CRAM with two slices in a container lost half of its rows under `--regions`. A region past a
contig's end lost all.

**Cause.** The container's span was believed, but samtools begins it at the first slice, and ends any span at the contig's
end.

**Fix.** Each slice is judged by its own span, and a span that reaches its contig's end is taken to go on.

**Test.** `regions_find_reads_in_later_slices_and_past_a_contigs_end`.

**Attacked.** An independent check had samtools write reads of two contigs in random and in descending order, with 3 to 7 slices in a container: as
CRAM 3.0 and 3.1, with several contigs in a slice, and without a reference. Three sets of regions, one of which passed a contig's end, gave the rows
of the SAM file in all 24 runs, in splits of 20 kB.

**Cost.** A container of several slices is always read, though its other slices are not decompressed.
