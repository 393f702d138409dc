# An indel that reads showed further right got zeros

**Found by** an independent test of the answers to questions.

**How it showed.** All of a sample's reads deleted the last base of a run. `--alleles` with the usual spelling, at the run's left end, called her `0/0`.

**Cause.** The question was checked for being shifted left, and the reads were assumed to be.

**Fix.** The client lists the indel's other spellings from the reference, within 1,000 bases, and asks for their sums. If any has reads, the question is refused until it names that one too. Adding the rows up would be wrong, since a read counts for the reference at the other anchor. Shifting reads while counting would change the counts of every job, which follow samtools.

**Test.** `an_indel_that_reads_show_at_another_position_gets_no_zeros`.

**Cost.** A question about an indel needs the reference on the client, or `--allow-partial`, and one in a repeat takes a second round. Without a store, reads that have earned no row are not seen.
