# A late mount failed a job that had only just begun

**How it showed.** An independent check restarted all workers ahead of their mounts, and then submitted a job. It failed with "No
such file". So did one that began while all but two workers without the mount were away.

**Cause.** The workers that happened to be up were taken for all, and only a restart during the job excused a refusal.

**Fix.** A worker's refusal proves nothing in the first ten seconds after it is back. Nor is a path called wrong while some worker
has only just left, or while as many are away as have been refused.

**Test.** `workers_that_are_back_before_their_mounts_do_not_make_a_new_job_fail` in `sim`.

**Cost.** Just after a restart, a wrong path takes 15 s to fail a job, though the status names it at once. If no worker can read a
new job's input for longer than that, it still cannot be told from a wrong path.
