# The tasks of an array refused a first sheet

A review of the new checks of sheets found this before any release. `cohort add --part` with a first sheet failed in every task, if the cohort had files that went by their headers. A plain `add --replace` could also be refused for a line that "is both" of two files, though a longer line named one of them.

A task took the other tasks' files for files that were not given. And a round knew the files outside it only by their names, though the command had their paths.

The sheet is now matched with the paths of all files that the command names. `the_tasks_of_an_array_apply_a_first_sheet_to_files_that_went_by_their_headers` and `a_known_file_that_is_given_again_is_matched_by_its_path` show it.
