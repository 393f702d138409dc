# A mount that was over a minute late failed a job

**How it showed.** A scheduler and three workers, all real processes, were restarted, and the workers' root stayed empty for 100 s. A job that was
submitted meanwhile failed after 63 s with "No such file or directory".

**Cause.** Only time told a late mount from a wrong path, though a worker can often see that its storage is not there.

**Fix.** A worker reports a missing shared file as an outage if its root is empty, is missing or is no longer mounted, or if a mount point
above the file is bare that the machine is set up to mount, or that the worker has seen mounted. The job then waits for `--input-timeout`, and its status gives that reason.

**Test.** `input_under_an_empty_or_missing_root_is_late_and_no_wrong_path` in `worker`.

**Cost.** If everything under a root is deleted after a job was submitted, the job fails only after `--input-timeout`.

**Left.** Any other mount point below a root looks like a folder whose files were deleted, or that only the client has.
That the client saw the file tells nothing, since it has seen every file that it submits. Waiting there would make each such mistake take half an hour
to fail. `known-issues/late-mount-below-a-root` shows it.
