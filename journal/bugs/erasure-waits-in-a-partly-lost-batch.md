# An erasure waits in a batch that is partly lost

**Found by** a review of the fix for [batches that are wholly lost](erasure-waits-for-a-batch-that-is-gone.md).

**How it showed.** Every copy of one range of a batch was deleted, and she was withdrawn. The store said that the erasure waited for workers, though all were up. It never claimed that she was erased.

**Cause.** A batch is rewritten in all of its ranges or in none.

**Fix.** [Each range is rewritten alone](../pileups-by-person.md#a-batch-that-is-partly-lost), and a lost blob stays in the batch as it is. Dropping the batch would destroy the others' pileups if the missing disks are only late.

The same review noted that the store shows 0 copies until a night. That figure is true, since some of the store is on no worker until the night has taken those files in again.

**Tests.** `an_erasure_in_a_batch_that_is_partly_lost_ends_without_a_night` and the two tests after it.
