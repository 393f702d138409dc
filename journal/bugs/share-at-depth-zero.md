# The share of positions with a depth of at least 0 was below 1

**Found by** an independent test of the answers to questions.

**How it showed.** `SHARE_0X` left out stretches without reads.

**Cause.** Positions were counted only in windows that have a pileup.

**Fix.** The client counts all positions for that threshold.

**Test.** `names_stay_text_and_no_figure_is_dropped`.

**Cost.** None.
