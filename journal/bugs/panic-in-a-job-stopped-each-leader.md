# A panic in one job would have stopped each leader in turn

**Found by.** An independent review of the design. No such panic is known.

**How it showed.** It shows with a policy that panics for one job.

**Cause.** The panic ended the scheduler, and each new leader took the same job up.

**Fix.** A panic that unwinds through a job's code is put down to that job. The server drops the leader, logs the job's failure and ends the term. To go on in the same term would
spare an election, but the job may have left the shared tables half changed.

**Test.** `a_panic_in_one_job_fails_that_job_and_stops_no_scheduler`.

**Cost.** Other jobs go through a change of leader. A job fails that a new leader might have finished. A panic outside the users' jobs, as in a store's upkeep, still stops the scheduler.
