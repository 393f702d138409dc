# `--kinship` found no relatives in a cohort that is one family

**Found by** an independent test of questions.

**How it showed.** For twelve people in three generations the table was empty, and a warning blamed the markers. plink2 found 41 close pairs in the same calls.

**Cause.** From ten samples on, the spread of all pairs about their median stood for the noise of strangers. If most pairs are related, it is the spread of their degrees.

**Fix.** That measure is used only while the median pair may be strangers, by the noise that the loci show.

**Left.** Strangers of several distant populations still raise the least kinship that is listed, to 0.10 in that test. The warning gives that bound.

**Test.** `a_cohort_that_is_one_family_shows_its_parents`.

**A review of the fix** found that false heterozygous calls raise the median too: 24 contaminated strangers got 163 rows in place of 17. The measure is now dropped only if a fiftieth of the pairs also share an allele everywhere, as parents and children do.
