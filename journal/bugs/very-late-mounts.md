# A mount that was over a minute late failed a job

**How it showed.** A scheduler and three workers, all real processes, were restarted, and the workers' root stayed empty for 100 s. A job that was
submitted meanwhile failed after 63 s with "No such file or directory".

**Cause.** Only time told a late mount from a wrong path, though a worker can often see that its storage is not there.

**Fix.** A worker reports a missing shared file as an outage if its root is empty, is missing or is no longer mounted, or if a mount point
above the file is bare that the machine is set up to mount, or that the worker has seen mounted. The job then waits for `--input-timeout`, and its status gives that reason.

A mount point below a root that nothing had told of still failed the job. But a bare mount point is an empty folder, and a wrong path seldom ends in one: a
folder that only the client has is missing from a parent that has other things in it. So any empty folder between the root and the file now counts as an outage.

**Test.** `input_under_an_empty_or_missing_root_is_late_and_no_wrong_path` in `worker`, and
`a_mount_below_a_root_is_waited_for_though_no_worker_has_ever_seen_it` in `sluice`.

**Cost.** If everything in the input's folder is deleted after a job was submitted, or the workers have an empty folder where the client has the file,
the job fails only after `--input-timeout`. Its status names the folder at once.

An independent attempt to break the fix found that a worker's `/home/ada` with only a `.profile` in it passed for empty, so that a path which only the client has was waited for.
Below a root, a hidden file that has content now shows that the folder is in use (`a_home_folder_that_has_only_hidden_files_is_no_bare_mount_point` in `worker`).

**Left.** An unknown mount point that has other files in it is, to every worker, the same as a folder that lacks the file, and that must fail at once.
That the client saw the file tells nothing, since it has seen every file that it submits. `known-issues/late-mount-over-other-files` shows it.
