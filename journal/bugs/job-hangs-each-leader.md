# A job that hung one leader hung each successor

**Found by.** A review of the watchdog. No such job is known.

**How it showed.** It shows with a policy that never returns for one job. Each scheduler restarted itself with a doubled limit, and no other job got on.

**Cause.** The watchdog did not know in whose job the leader was stuck, and never failed one.

**Fix.** The mark by which a panic is put down to a job is now visible to the watchdog. A restart passes on the job that had most of the stuck step. A scheduler that is stuck in that job again logs its failure before it restarts, which it can since Raft's threads still run.
The first hang fails nothing, since the step may only be long, or have come from a passing state.

**Test.** `a_job_that_hangs_each_leader_in_turn_fails`, with one scheduler and with three.

**Cost.** Each scheduler counts for itself, so three may be stuck for five minutes in all. A hang outside the users' jobs, as in a store's upkeep, still only restarts the scheduler.
