# A misspelt line was dropped in silence if its sample had other reads

**How it showed.** An independent check gave a sample two lines, and misspelt the read group or the file of one. Those reads went to
another sample without a word.

**Cause.** Only the sheet's samples were compared with the job's, and not its lines.

**Fix.** The map of a file's first split marks the read groups of its header. Before the commit, the job names the sheet's files and groups that it did not
meet. It cannot refuse them, since a sheet may list lanes that are not in tonight's job, and such a line looks the same.

At first a file of over 1,024 groups marked none, and turned the warning off for the whole job. It now marks those that the sheet names, and its kept pileups
serve only a sheet that names the same ones.

**Test.** `a_misspelt_line_of_a_sheet_is_named_though_its_sample_has_other_reads` and
`a_misspelt_line_of_a_sheet_is_named_however_many_read_groups_a_file_has`.

**Cost.** Version 5 has a few more fields, and a map output's report has up to nine bytes for each read group. A file of over 1,024 groups
is read again when the sheet begins or ceases to name one of them.
