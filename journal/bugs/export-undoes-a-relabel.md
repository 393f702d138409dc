# An export undid a relabel that was made in the folder

An independent test of exports and imports corrected a swap in the folder. The next export put it back, and reported no files. So did an export after a restore that had lost the correction.

The data set's names always won. Each side now records its relabels, and an export is refused if it would undo one that the data set has not heard of.

`an_export_follows_the_data_sets_relabel_and_never_undoes_the_folders` shows it.
