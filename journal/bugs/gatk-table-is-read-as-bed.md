# A table of GATK was read as BED

**Found by** an independent review of the reader of tables.

**How it showed.** Regions under `@HD` and `CONTIG START END` each lacked their first position.

**Cause.** The lines with `@` passed for a caption, and GATK counts from 1.

**Fix.** Regions with an `@HD` or `@SQ` line are refused.

**Test.** `a_line_that_is_not_applied_is_refused_by_its_number`.

**Cost.** Such a table must be converted to BED. Without those lines it still passes for BED.
