# A .pgen called an autosome PAR1

**Found by** a review of [the fix for the pseudoautosomal regions](pgen-makes-men-haploid-in-the-par.md), before it was released.

**How it showed.** With a ploidy by sex, all rows of a chromosome 23, as cattle and dogs have, were on `PAR1` in the `.pvar`.

**Cause.** `23` was taken for X, on which males were then nowhere haploid.

**Fix.** It is X only if a rule makes males haploid on it.

**Test.** `an_autosome_that_is_called_23_keeps_its_name_in_a_pgen`, in `end_to_end/analysts/`.
