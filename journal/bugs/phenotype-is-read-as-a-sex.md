# A phenotype was read as a sex

**Found by** an independent review of the reader of tables.

**How it showed.** In a pedigree with tabs, a line with a space between the parents made an affected man female.

**Cause.** PLINK splits at spaces and tabs alike. Split at tabs alone, the fifth cell was the phenotype.

**Fix.** A line is refused if its parents' cells have a third word that could be a sex.

**Test.** `a_line_that_is_not_applied_is_refused_by_its_number`.

**Cost.** A parent whose name is like `Mum 1` is refused too.
