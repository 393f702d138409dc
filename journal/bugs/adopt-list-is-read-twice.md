# `run` refused an `--adopt-list` from a pipe

**How it showed.** An independent tester of the clients gave `--adopt-list <(...)`, and was told that it named no input.

**Cause.** The list was read once to check the output folder, and again to submit the job.

**Fix.** It is read once, with the other arguments.

**Test.** `the_list_of_files_can_come_from_a_pipe`.

**Attack.** Another independent tester gave lists on standard input, through a pipe and on S3. All worked, and an empty one was refused.

**Cost.** None.
