# An export to a wrong URL emptied a study that had been moved out

A review of exports counted some files into a cohort of their own, dropped them from the data set, and exported to that cohort by mistake. It lost all of its files, with status 0.

A cohort passed for the data set's own if the data set had ever had its files. An export now drops and replaces nothing in a cohort with which the data set was never joined.

`an_export_takes_nothing_from_a_study_to_which_some_files_were_moved` shows it.
