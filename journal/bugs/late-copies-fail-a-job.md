# Two machines that joined with fresh copies failed a job

**How it showed.** An independent check started two workers during a job, each with an equal copy of the input that had just been
made. The job failed with "has changed", though its first worker could read the file.

**Cause.** The fix for files that are rewritten under a job reported such a copy as bad input, and the second report of bad input
fails a job.

**Fix.** It has a failure of its own, `TooNew`. The leader keeps such a worker from the job's shared files, and fails the job only if
no worker is left that can read them, as when the file has really changed.

**Test.** `own_copies::workers_that_join_with_copies_newer_than_the_job_do_not_fail_it`.

**Cost.** One more variant in version 5. Those workers only reduce until the next job.
