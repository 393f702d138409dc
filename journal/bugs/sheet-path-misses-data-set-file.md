# A sheet's path missed a data set's file

**How it showed.** `data put run7/lane1.sam` keeps only `lane1.sam`, so the line for `run7/lane1.sam` was dropped and two
samples merged.

**Cause.** Lines match tails of a file's name, and this line was longer than the name.

**Fix.** The sheet's paths go to the leader with the job's `Cautions`. It fails the job if a path matches no file but ends
with a file's whole name. Only the leader knows all files, including those that a lazy adoption finds late. The client
refuses a line that names an input by another path, such as a link's.

**Test.** `a_line_of_a_sheet_is_not_missed_because_a_data_set_has_shorter_names` and
`a_path_that_may_be_a_files_must_match_some_file`.

**Attacked.** An independent check adopted `run7` itself, so that the names began below it, beside a sheet's line for `run7/l1.sam`. The job failed
and named the line after `data adopt`, with `run --adopt`, and when the leader changed between its submission and its first map. Adopted from the
folder above, the line was applied, and one with the absolute path was refused.

**Cost.** The refusal comes only at the job's end.
