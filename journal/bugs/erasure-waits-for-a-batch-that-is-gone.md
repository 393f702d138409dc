# An erasure waited for a batch that was gone

**Found by** the checker of nights, over simulated years.

**How it showed.** After a restore, a store said that an erasure waited for workers, though all were up. That lasted until a night ran on that store.

**Cause.** The lost history had erased the whole batch. The restored one wanted one of its members again, so it could neither rewrite the batch nor drop it.

**Fix.** The unneeded members are struck from a batch of which no worker has any blob, which erases their other traces. The batch stays in the catalog, and is rewritten if it comes back. Dropping it would have lost the others' pileups if its disks were only late, and changing only the status would have hidden her earlier batches in the trash.

**Test.** `an_erasure_does_not_wait_for_a_batch_that_a_lost_history_has_erased`.

**Cost.** The log has one more kind of change. The store still shows 0 copies until a night takes the lost files in again.
