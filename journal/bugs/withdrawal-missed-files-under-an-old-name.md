# A withdrawal missed the files that had left under her old name

An independent test of the core found three ways. Her file was replaced, and she got a new name by a relabel, by a later sheet or by a corrected header. Her withdrawal then named no output of the old file, and that file could come back.

No sheet can name a file that has left, so it stayed with a person of the old name. That may be right, if the new name corrects a mix-up. So the two are now tied, and not joined: a cluster lists those outputs as `may hold`, and a folder asks for the old name too or for `--confirm`. After a relabel or a sheet, the old file stops a job if it comes back.

`a_withdrawal_under_a_new_name_tells_of_the_file_that_left_under_the_old_one` and `a_withdrawal_tells_of_her_reads_from_before_their_header_was_corrected` show it.
