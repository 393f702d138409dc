# A night set a sample's only file aside, and listed her as withdrawn

An independent test of bad files found two ways. A counted file was swapped for a bad one of another name. Or the first night of changes followed a whole output, whose files no store had.

There were two tests of whether a file was new, one for stores and one for outputs, and both knew a predecessor only by its name.
Now one rule compares lanes: a file is set aside only if its sample keeps every lane that the job's predecessors counted (`catalog/src/jobs/set_aside.rs`).
A file that is given by its path has no lanes, and still goes by its name.

`a_bad_file_is_not_set_aside_if_its_sample_has_lost_another` and `nor_if_only_the_sheet_says_that_it_is_hers` show it.
