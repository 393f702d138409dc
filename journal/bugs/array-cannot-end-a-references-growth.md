# An array of `add` tasks never got anywhere after the reference had grown

**Found by** an independent test of cohorts in a folder.

**How it showed.** With new files beside the outgrown ones, each task of `add --part` failed with "no new file was counted", night after night.

**Cause.** New files wait until all outgrown ones are at hand. Each task looked for those only in its own share.

**Fix.** It looks in all shares, so an array is judged as one `add` is.

**Test.** `an_array_counts_new_files_beside_those_that_a_gained_contig_has_outgrown`.

**Cost.** If one task fails on an outgrown file, the others have counted their new files. Those must be dropped before the cohort can go back to its earlier reference, as the refusal now says.
