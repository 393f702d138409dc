# Barcodes that a spreadsheet had rounded merged two people

**Found by** an independent test of what an analyst meets.

**How it showed.** Two lines of a sheet had `2.04512E+11`, and became one sample.

**Cause.** Any text was a name.

**Fix.** A number with an exponent is refused as a name.

**Test.** `a_sheet_that_would_merge_two_people_by_its_form_is_refused`.
