# A header with its contigs in another order gave false rows

**Found by** an independent test of the answers that `variants` gives.

**How it showed.** After `samtools reheader` with the `@SQ` lines in another order, reads counted on the wrong contigs, with status 0. Only a counter said that most had begun past their contig's end.

**Cause.** BAM names a read's contig by its place in the header. Reads that began past the end were dropped, however far out they were.

**Fix.** A read that would count, and begins over 250 bases past its contig's end, fails the job. Nearer ones are dropped as before, since the guide promises that and a circular contig may have some.

**Test.** `a_header_with_its_contigs_in_another_order_is_refused`.

**Cost.** None for other reads. Nothing shows the mistake if no read lies that far out, as when the contigs have one length, or if the job does not look at those reads: with `--regions`, or with pileups that an earlier build has kept.
