# A header with exchanged contigs gave false rows with regions

**Found by** an independent test of wrong answers.

**How it showed.** A BAM file whose `@SQ` lines were exchanged was refused whole, but with `--regions` it gave thousands of false rows.

**Cause.** The reads that begin far past their contig's end lie in no region, so they were left out before the check.

**Fix.** Such a read is never left out for the regions. An index of a file with one is not used, and a CRAM slice that begins there is not skipped.

**Test.** `a_header_with_its_contigs_in_another_order_is_refused`, which now gives regions, sites and an index. It does not cover CRAM.

**Cost.** Each index that was proved before is proved once more.

**A review of the fix** found that a CRAM slice that only ends past its contig was still skipped. It is read now, and the same test shows that.

A second review found that this failed a job for a contig outside its regions that differs from the reference's. Such slices are skipped again: `a_cram_files_contig_outside_the_regions_may_differ_from_the_references`.
