# A quotation mark in a sample sheet swallowed the next line

**How it showed.** A sheet had a column of notes, with `"` for "ditto", or with a note that began with one. The child's line was lost, and its reads went to the mother
without a warning.

**Cause.** In CSV a cell that begins with a quotation mark goes on to the next one, or to the end of the file. In the last column that leaves every line with the right number of cells.

**Fix.** A sheet is refused if a cell has a line break and at least as many delimiters as a line of the table.

**Test.** `a_stray_quotation_mark_does_not_swallow_a_line_of_a_sheet`.

**Cost.** A true note of several lines with that many commas is refused too.

An independent attempt to break this found a sound sheet refused, whose note was an address with commas on two lines. A sheet is now refused only if one of the
further lines also has as many delimiters as a line of the table. The same test shows it.
