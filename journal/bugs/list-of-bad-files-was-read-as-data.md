# `set-aside.tsv` was read as data

An independent test of the clients found it. The list of bad files lies among an output's parts. Python's `to_arrow` took its lines for records, and so did a text job over the delivered folder.

Both now pass over that name.

`the_list_of_bad_files_is_no_input_of_the_next_job` and `test_the_list_of_bad_files_is_no_part_of_an_output` show it.
