# Missing names in a sheet merged two people

**Found by** an independent test of tables as people save them.

**How it showed.** Two lines with `NA`, `#NV` or `#N/D` made one column of two people.

**Cause.** Only the errors of an English spreadsheet were known.

**Fix.** The marks of R, Python and databases are refused, and so is any `#` with capitals alone, or a cell of only punctuation.

**Test.** `a_line_that_is_not_applied_is_refused_by_its_number`.

**Cost.** No sample of a sheet can be called `NA`.
