# A worker that was away withdraws a readmitted person again

**How it showed.** In an independent test of restores, a worker knew of a withdrawal and had missed the readmission. It joined first after a restore, and her upload was dropped.

**Cause.** Each worker's memos were acted on as it joined, so a readmission cancelled a withdrawal only if one worker knew of both.

**Fix.** Recalled withdrawals wait until the doubt about the rights ends, and are then made from the memos of all workers that have joined. No job over a data set is accepted before that.
It can still happen if every worker that knows of the readmission joins after that wait.

**Test.** `a_worker_that_has_missed_a_readmission_does_not_undo_it_after_a_restore`.

**Cost.** The catalog holds those memos twice during the doubt.
