# The row of an indel in a repeat was refused

**Found by** a comparison of the refusals with the last release's documents.

**How it showed.** `fetch --alleles` refused every indel in a repeat from an output without a store, though the VCF had its row. A store refused it if one read of the whole cohort showed it elsewhere.

**Cause.** [The check for unshifted reads](unshifted-reads-give-zeros.md) asked for proof that no read has another spelling. Rows cannot give that, and large cohorts seldom do.

**Fix.** An allele that has a row is refused only if another spelling has one too. Both kinds of output can tell that, so they now answer alike, and by the thresholds that `--sites --genotypes` goes by.
The refusal stays where the job gives no rows in the rest of the repeat and nothing else can tell.

**Test.** `the_row_of_an_indel_in_a_repeat_is_given_with_and_without_a_store`.

**Cost.** A sample whose reads at another spelling stay under the thresholds has the same counts in the answer as in the VCF, without a refusal.
