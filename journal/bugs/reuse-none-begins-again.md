# A night without reuse began again under a new leader

**Found by** an independent test of limits.

**How it showed.** A night with `--reuse none` had committed some rounds. After a failover it lacked all files again.

**Cause.** Only the leader's memory had the members that the night had made, so its own batches passed for stale.

**Fix.** An append names such a night, and the job's record keeps its members until it ends.

**Test.** `a_night_without_reuse_keeps_its_own_batches_under_a_new_leader`.
