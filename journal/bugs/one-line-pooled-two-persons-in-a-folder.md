# One line of a sheet pooled two persons in a folder

An independent test of cohorts found it. The line for `S1.sam` was written for `run1/S1.sam`, and a later `add` applied it to `run2/S1.sam` too. So did a line for a read group that both files had.

The folder matched the sheet with each file alone, so the checks of a job never saw it. Those checks now run against all files, the dropped ones too. See [one table names the reads](../one-table-names-the-reads.md).

`a_folder_refuses_a_line_that_matches_two_files_or_a_dropped_one` and `a_folder_refuses_a_line_for_a_read_group_that_two_samples_have` show it.
