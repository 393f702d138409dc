# A struck batch that returns is shown as erased

**Found by** a review of the fix for erasures that waited for a lost batch.

**How it showed.** She was withdrawn while the batch's disks were unmounted. They returned beside a job. After 25 s her pileups were on them, and the store showed nothing to erase.

**Cause.** This is from reading. `has_to_erase` does not count a batch that still has erased members' records, so its rewrite waits like a merge, for up to 120 s.

**Fix.** None yet.

**Test.** None.
