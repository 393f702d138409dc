# An export missed the relabel of a file that was dropped on the same day

**Found by** an independent test of exports.

**How it showed.** A swap was corrected, and one of the two files dropped, before the next export. Once either person withdrew, every export was refused for "a file that has left", and the folder went on answering for her. No advice helped.

**Cause.** The folder took the data set's names only for files that both still had. So the two tables disagreed on the former file for good.

**Fix.** It also takes them for the files that the same export drops (`follow_names_of`).

**Left.** A folder that has already missed such a relabel is not mended. Export to a new one.

**Test.** `an_export_follows_the_relabel_of_a_file_that_has_been_dropped_since`.
