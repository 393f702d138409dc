# A long name of a sample shut workers out

**How it showed.** A BAM file of 116 kB with a sample's name of 70 MB took out every worker that mapped it. So did eight files
with names of 9 MB, by the leader's order to reduce.

**Cause.** Labels had no bound, and [no sender checked a message's size](one-file-locks-every-worker-out.md).

**Fix.** The labels of a job may take 8 MiB together. The leader's orders to reduce share one copy of them.

**Test.** `a_job_with_too_many_or_too_long_names_of_samples_fails`.
