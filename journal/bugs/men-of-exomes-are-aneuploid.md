# Men of an exome cohort were called aneuploid

**Found by** an independent test of the questions.

**How it showed.** With a few reads off target, every man had "one X and no Y", and a swap was missed.

**Cause.** Markers on Y had no lower bound on their depth, so most were off target. The bounds on the depths of X and Y were fixed, though capture differs.

**Fix.** X and Y have usual depths of their own for markers, and a sample is set beside the cohort's other men and women.

**Test.** `sexes_are_told_however_well_x_and_y_are_captured`, in `end_to_end/analysts/`.
