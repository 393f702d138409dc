# An erasure after a restore skipped the trash

**Found by** an independent test of backup and restore.

**How it showed.** The schedulers were restarted after a backup, and that backup was restored. A later withdrawal showed nothing pending, while her merged batches stayed in every trash.

**Cause.** A worker that has served a lost history keeps its copy of a removed blob, since that history may have confirmed it again. That was applied to later removals too.

**Fix.** The catalog knows which removals came after the latest cold start. Those name every copy.

**Test.** `a_withdrawal_reaches_the_trash_of_workers_that_have_served_a_lost_history`.
