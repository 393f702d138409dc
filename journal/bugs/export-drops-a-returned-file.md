# An export dropped a file that had been added to the folder again

A review of exports dropped a file from a data set, exported, and added the file to the folder. Each later export dropped it again, or replaced it. So it did for a sample that was readmitted on both sides and added only to the folder.

An export dropped whatever had ever left the data set. A file that returns to a folder is now marked, and stays until an export or an import finds it in the data set again. An import that may not write leaves the mark, so a drop before the next export must be made on both sides.

`a_file_that_returns_to_the_folder_stays_until_the_data_set_gives_it_up_again` shows it.
