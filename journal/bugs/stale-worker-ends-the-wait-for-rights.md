# A worker that had missed a revocation ended the wait for the rights

**How it showed.** In an independent check one worker was down while an analyst's credential was revoked. After a restore it joined more than
4 s before the others, and the revoked credential downloaded a data set.

**Cause.** The [doubt about the rights](revoked-credential-just-after-a-restore.md) ended 4 s after the first worker had joined, whichever that was.

**Fix.** After a restore, half of the workers that are not draining must have joined as well. Any half includes one of any majority, so a withdrawal
that most workers have heard is made again first. If most are lost, the operator drains them, which is allowed 4 s after the first has joined.

**Test.** `a_few_workers_that_may_have_missed_a_revocation_do_not_end_the_wait` in `coordinator`.

**Cost.** A restored cluster serves nothing but `nodes` and `drain` until half of its workers are back.

**Left.** Half of the workers or more may have missed the withdrawal, as does one of the two in `known-issues/revoked-analyst-served-by-a-worker-that-missed-it`.
The leader then sees just what it sees if nothing was withdrawn and the others are dead, so it could refuse only by waiting for every worker. A rollback
looks like a restart, after which analysts must be able to submit while most workers have yet to start. One worker still ends the wait then.
A worker with an empty folder counts as back, and a revoked operator can drain the workers that know of her revocation while they are away.

An independent attempt to break this restored a cluster that had lost four of its five workers. The refusal said what to do, and draining three of them ended it.

**Since then.** This has been redesigned: [a right is checked at every use](../rights-at-every-use.md).
