# A thin cohort was called `0/0` beside its unshifted row

**Found by** an independent review of [the refusal of unshifted reads](unshifted-reads-give-zeros.md).

**How it showed.** Ten samples each had two reads with a listed deletion further right. With `--min-cohort-alt-reads 5` that spelling got a row, and the listed site was `0/0` for all.

**Cause.** The job objected only if one sample met the thresholds alone.

**Fix.** It objects by the same test that gives an allele a row. The refusal now says that she "may be" called wrongly, since her other reads may show the indel at the listed place.

**Test.** `a_listed_indel_is_not_denied_where_only_the_whole_cohort_shows_it_further_right`, and the test of all plans in `one_answer.rs`.

**Cost.** With that option, a few stray reads in a large cohort can fail a job whose calls would be right.
