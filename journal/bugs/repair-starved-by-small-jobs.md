# Small jobs kept repair from starting

**How it showed.** With `--expect-workers`, a tiny job every three seconds held back all repair after a worker was lost.
So did a worker that kept restarting.

**Cause.** Repair waited while any worker was expected, and each job that found the cluster idle, and each join, made
the lost worker expected again.

**Fix.** Repair waits only while workers that had been away for long are arriving one after another. Each prolongs that
once, and jobs have no say. Even then it waits only for a blob that would be safe with the holders that were away before
the arrivals began.

**Test.** `repair_is_put_off_neither_by_small_jobs_nor_by_a_worker_that_keeps_restarting`.

**Attacked.** An independent check lost one of four expected workers, killed the leader at once, and submitted a job and
an upload about every second. Every block had two copies again after 7 s.

**Cost.** If all workers are stopped and then started one by one within half a minute or so, some blobs are copied
needlessly.
