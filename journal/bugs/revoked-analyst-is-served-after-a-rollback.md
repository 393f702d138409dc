# A revoked analyst is served after a rollback

**How it showed.** In an independent test of rights, one of three workers was down while an analyst was revoked. The schedulers came back with older disks, that worker joined first, and she downloaded a data set.
An unsharing and the withdrawal of a sample were undone in the same way.

**Cause.** After a cold start the leader waited for any one worker. And a withdrawal was confirmed before any worker had stored it.

**Fix.** It is confirmed once more than half of the workers have synced it, and a cold start waits for half of them. A worker with an empty folder does not count.

**Tests.** `a_worker_that_has_missed_a_withdrawal_does_not_end_the_wait_after_a_rollback` and `a_withdrawal_is_in_force_at_once_but_confirmed_only_when_most_workers_have_stored_it`.

**Cost.** See [rights fail closed](../rights-fail-closed.md).
