# The report gave an all-clear for a check that was not made

**How it showed.** An independent test of the dashboard in Chromium read "0 of 8 samples flagged" where the terminal said that duplicates could not be told. The list also ended at 200, "Save report" had no samples, and the pointer often named a neighbour.

**Cause.** The look-up's warnings went only to standard error. The page had a silent limit, and took the first point within 6 pixels.

**Fix.** The report has the table with its warnings, or the reason why it has none. `sluice dashboard` and `sluice report` make it with one function. All flagged samples are listed, and the pointer names the nearest.

**Test.** `a_report_has_every_sample_and_doubt_or_says_why_not`.

**Cost.** "Save report" now takes as long as `fetch --sample-stats`.
