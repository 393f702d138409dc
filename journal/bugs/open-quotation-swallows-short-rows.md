# An open quotation swallowed the rows after it

**Found by** an independent test of tables as people save them.

**How it showed.** A ditto mark in an optional last column dropped all later regions that had no note.

**Cause.** Only a swallowed line with all columns was noticed, and the CSV reader accepts a quotation that never ends.

**Fix.** A quotation is refused if it is not closed, or if a line within it could be a row.

**Test.** `a_line_that_is_not_applied_is_refused_by_its_number`.

**Cost.** A note of several lines is refused if one of them reads as a row.
