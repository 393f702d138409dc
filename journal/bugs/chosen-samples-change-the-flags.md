# Choosing samples changed their flags

**Found by** an independent test of the questions.

**How it showed.** With `--samples`, a duplicate of another sample was not flagged, and sound samples were `thin` beside one deep sample.

**Cause.** Only the chosen samples were measured, and the usual depth was then a mean.

**Fix.** All samples are measured and judged, and the table is cut afterwards. So is that of `--kinship`. A question about a few samples now costs as much as one about all.

**Test.** `a_choice_of_samples_changes_no_line_of_their_statistics`, in `end_to_end/analysts/`.
