# Names went raw into tables with tabs

**Found by** an independent test of the answers to questions.

**How it showed.** A sample `=1+1` was a formula in a spreadsheet, and a leading `"` made pandas swallow rows.

**Cause.** Cells were written as they were.

**Fix.** `tsv_cell` puts an apostrophe before a formula, and quotes as CSV does. No two names get one cell, and the report's page undoes both.

**Test.** `names_stay_text_and_no_figure_is_dropped`.

**Cost.** A script that reads such a name from text must drop the apostrophe.
