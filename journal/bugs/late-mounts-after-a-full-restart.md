# Late mounts failed a job after the whole cluster had restarted

**How it showed.** A review found it by reading. In the simulator, all nodes restarted ahead of their mounts, and a job that was
submitted then failed at once with "no such file".

**Cause.** A refusal was excused only on a worker that this leader had seen leave. A new leader has seen none. Nor did it count the workers
that had yet to come, so two early ones spoke for all.

**Fix.** A worker that the metadata knows gets a minute for its mounts when it first joins a leader. Those that have yet to join count as
away, for as long as `--input-timeout`. A worker that is new to the cluster gets no such time, so a wrong path on a new cluster fails at once.

**Test.** `late_mounts_do_not_make_a_job_fail_after_the_whole_cluster_has_restarted` in `sim`.
`a_wrong_path_fails_a_job_at_once_in_a_new_cluster_and_a_while_after_a_restart` guards the other side.

**Cost.** The leader cannot tell a restart from a mere election. After either, a wrong path takes up to 76 s to fail a job, though the status names it at
once.

An independent attempt to break this restarted real processes. Mounts that were 30 s late cost only time, and [those that were 100 s late](very-late-mounts.md)
failed the job. A misspelt path still fails at once, since the client looks for the file itself.
