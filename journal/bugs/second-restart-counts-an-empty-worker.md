# A second restart counts an empty worker

**How it showed.** In an independent review of rights, schedulers that had been rolled back rightly waited for the one worker that knew of a revocation. After one more restart they served the revoked analyst.

**Cause.** A worker that had lost its disk had noted the first restart's epoch, and so seemed to remember the time before.

**Fix.** The catalog keeps the epochs that have begun while the rights are in doubt. A worker counts only if it knows an epoch that the log has from before those. Merely leaving out the doubt's own epochs would not do, since a second rollback loses the list.

**Test.** `an_empty_worker_tells_nothing_after_a_second_restart_or_rollback_either`.

**Cost.** Version 7 stores those epochs. A restart no longer ends the wait. A worker whose epochs the log all lacks counts as an empty one, as every worker does after the restore of a backup from a release that kept none. Such a start waits until each has joined or is drained.
