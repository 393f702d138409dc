# A table with a bad row was read with another separator

**Found by** an independent test of tables as people save them.

**How it showed.** A BED file with tabs and the numbers `1 200 000` and `1 300 000` was read as the region from 1 to 200.

**Cause.** Each separator was tried until one gave no error.

**Fix.** The separator is settled before any row is parsed. It is that of the titles, or a tab if any row has one. Otherwise it is the sign after the first contig, or the first sign that all samples' rows have. Taking the first sign that occurs anywhere would refuse a BED file with spaces and a colour such as `255,0,0`. With commas or spaces, a row that reads as a region with grouped digits too is refused.

**Test.** `a_line_that_is_not_applied_is_refused_by_its_number`. Sound tables are in `what_other_programs_write_around_their_rows_changes_nothing`.

**Cost.** A table of samples that has tabs in some rows and spaces in others is refused. BED allows that, so there a line without any tab is split at its spaces.
