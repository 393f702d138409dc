# A .pgen made men haploid in the pseudoautosomal regions

**Found by** an independent test of the questions.

**How it showed.** plink2 read other counts there than Sluice has.

**Cause.** The rows were written as X, where PLINK takes a man to have one copy.

**Fix.** They are written as `PAR1` and `PAR2`, and each name's rows are kept together.

**Test.** `plink2_counts_a_mans_copies_on_x_as_sluice_does`, in `end_to_end/analysts/`.
