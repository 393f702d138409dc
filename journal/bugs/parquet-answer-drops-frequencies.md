# A Parquet answer dropped the frequencies

**Found by** an independent test of the answers to questions.

**How it showed.** `--groups` without `--no-samples` gave Parquet with no `AC`, `AN` or `AF`.

**Cause.** The table by sample has no columns for a row's sums, and nothing refused the question.

**Fix.** It is refused, and the message names the table of sites, which has them.

**Test.** `names_stay_text_and_no_figure_is_dropped`.

**Cost.** Frequencies and cells in Parquet take two questions.
