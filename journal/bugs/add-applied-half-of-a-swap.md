# An add applied half of a swap

An independent test of the clients found it. A sheet corrected yesterday's file and today's, and only today's was given to `add`. The other line was neither applied nor refused, so two persons became one sample.

An `add` looked up only the lines of its own files. It now compares the others with the table first, and asks for a relabel if one contradicts it.

`a_folder_refuses_a_sheet_that_also_corrects_a_file_which_it_is_not_given` shows it.
