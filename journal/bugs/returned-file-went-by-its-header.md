# A file that came back went by its header in an export

An independent test of exports found it. A sheet had corrected a header. The file was dropped, added again and exported before the next night, and its reads were then in another person's column for good. An `add` without the sheet did the same in a folder.

The table keeps only a hash of the name of a person without files, and the folder left out the line that it could not spell. The name is now sought in the last night's sheet and in the cohort's former names, and the file is refused without it. See [one table names the reads](../one-table-names-the-reads.md).

`an_export_names_a_returned_file_as_it_is_recorded_or_refuses_it` and `a_file_that_returns_to_a_folder_without_its_sheet_keeps_its_sample` show it.
