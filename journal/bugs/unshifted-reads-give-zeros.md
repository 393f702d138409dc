# An indel that reads showed further right got zeros

**Found by** an independent test of the answers to questions.

**How it showed.** All of a sample's reads deleted the last base of a run. `--alleles` with the usual spelling, at the run's left end, called her `0/0`.

**Cause.** The question was checked for being shifted left, and the reads were assumed to be.

**Fix.** The client lists the indel's other spellings from the reference, within 1,000 bases, and asks for their sums. If any has reads, the question is refused until it names that one too. Adding the rows up would be wrong, since a read counts for the reference at the other anchor. Shifting reads while counting would change the counts of every job, which follow samtools.

An indel that has a row is [judged by the rows](row-of-an-indel-is-refused.md). A job with `--sites --genotypes` had the same fault. Each plan now finds the other spellings of its sites as it finds any allele,
and fails if a sample's reads meet the thresholds at one, and [change her genotype](a-few-unshifted-reads-stop-a-night.md). A check in the map was the first idea, but kept pileups would have passed it by, and one stray read would have failed a cohort.

**Test.** `an_indel_that_reads_show_at_another_position_gets_no_zeros`, the last two tests of `one_answer.rs`, and `a_listed_indel_is_not_denied_where_reads_show_it_further_right`.

**Cost.** A question about an indel needs the reference on the client, or `--allow-partial`, and one in a repeat takes a second round.
A job with `--only-sites --genotypes` no longer skips the search for alleles, which was not timed. Reads that stay under the thresholds at every other spelling still count for the reference.
