# A struck batch that returns is shown as erased

**Found by** a review of the fix for erasures that waited for a lost batch.

**How it showed.** She was withdrawn while the batch's disks were unmounted. They returned beside a job. After 25 s her pileups were on them, and the store showed nothing to erase.

**Cause.** The status and the upkeep counted only members that the store still held. A struck member is not held, so the rewrite of her batch waited like a merge, for up to 120 s.

**Fix.** Both also count the erased members of a batch of which any worker may have a blob. Counting them in the catalog alone would have had a batch that stays lost show [an erasure that waits](erasure-waits-for-a-batch-that-is-gone.md) again.

**Test.** `a_batch_that_was_away_during_her_withdrawal_is_to_be_erased_when_it_returns`.
