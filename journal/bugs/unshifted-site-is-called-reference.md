# A site that was not shifted left was called 0/0

**How it showed.** A deletion in `--sites` that was written at the right end of its repeat got a sure `0/0` in a homozygous
carrier.

**Cause.** An allele counts only where the aligner put it, which is at the left.

**Fix.** With `--genotypes` such a site is refused. Without it the job warns, since the counts are right by the rules, and an
earlier output with its unshifted alleles is a proper list of sites. Moving the site would change the row that was asked for.

**Test.** `a_site_that_is_not_shifted_left_gets_no_genotype` and `a_job_says_what_it_could_not_apply`. The plain model
expects the refusal, and then goes on without those sites.

**Attacked.** An independent check wrote an insertion in a repeat of `CA` in seven more ways, for a homozygous carrier. At the right end, rotated, as
a second ALT, in lower case, anchored behind and padded in front, it was refused. Padded behind, it was trimmed and called `1/1`.

**Cost.** Sites may need `bcftools norm -f` before they are genotyped.
