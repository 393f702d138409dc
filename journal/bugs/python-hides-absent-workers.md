# Python did not say that workers' files were left out

**How it showed.** `to_arrow()` returned the counts of a data set that lacked an absent worker's files, and gave no warning. `sluice fetch` without `-o` gave none of a job's warnings.

**Cause.** Python passed on only the warnings about options. Those about absent workers, and about unproved or differing copies, went to a standard error that it discarded.

**Fix.** Each warning of the program is now a Python warning, and so is the list of workers on which `add` found no file. `fetch` prints a job's warnings before its rows.

**Test.** `test_workers_whose_files_were_left_out_are_named_in_a_warning` and `options_that_come_to_nothing_get_a_warning_also_when_the_output_is_printed`.

**Cost.** None.
