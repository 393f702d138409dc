# A list of alleles lost lines in silence

**Found by** an independent test of questions.

**How it showed.** pandas writes a list of one ALT as `['C']`. Such a line had no carriers, with status 0 and no warning. A line with R's `NA` for its ID was read with shifted columns.

**Cause.** Any ALT with a bracket passed for a breakend, and symbolic lines were not counted. `NA` is a valid string of bases.

**Fix.** A breakend has a colon, so the first is refused with its line. A warning counts the lines that name no change of bases. `NA` before two more cells is an ID.

**Test.** `no_line_passes_in_silence_for_a_symbolic_allele_or_an_id_that_is_missing`.
