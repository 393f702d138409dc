# An export undid the folder's relabel of files that had been renamed

A review of exports corrected a swap in the folder, and renamed the two files in the data set. The next export put the swap back, with status 0.

The check for undone relabels paired files only by their names. It now pairs a renamed file by its content.

`an_export_undoes_no_relabel_of_files_that_the_data_set_has_renamed` shows it.
