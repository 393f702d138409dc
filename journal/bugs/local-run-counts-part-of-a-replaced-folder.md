# A job without a cluster counted a part of a folder that was replaced as it began

**How it showed.** An independent tester of the clients found it. One command replaced an output with `--overwrite`, while another, which had that folder as its input, was still preparing.
The second counted a twelfth of the new output, with status 0.

**Cause.** The folder was turned into names at once, but a job without a cluster noted which files those were only when it opened them. It thus read the old folder's names from the new
folder, which had more. On a cluster the same could happen between the listing and the stamps that are submitted.

**Fix.** Folders are listed again once their files' stamps have been taken, and must have the same names. A job without a cluster checks, before it runs and after, that each file still
has the inode, the length and the time of writing that were noted then.

**Test.** `a_folder_that_is_replaced_while_a_local_job_is_prepared_fails_it` in `end_to_end`, and `a_folder_that_has_other_files_by_the_time_of_the_stamps_is_refused` in `sluice`.

**Attack.** With a folder replaced again and again, another independent tester saw none of 604 local jobs go wrong, against 71 of 572 before. It found two ways that remained
if [the old folder is put back](local-run-reads-a-folder-that-is-put-back.md).

**Cost.** Each folder is listed twice, and a command is refused if one gains or loses an input file in between. Without a cluster, each file is looked at twice more, and one that is
written, replaced or removed during the preparation or the reduce now fails the job too. If a shell expands `folder/*`, Sluice sees only the names, so give the folder itself.
So does a file system that renumbers its inodes meanwhile.
