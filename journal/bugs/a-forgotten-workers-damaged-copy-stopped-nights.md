# A forgotten worker's damaged copy stopped every night

**Found by** an independent test of the promises about copies.

**How it showed.** A store's homes died, the last with failing reads, and were forgotten. Each later night waited for the batch and failed.

**Cause.** The leader kept its note of the damaged copy, and hoped for a join that could never be tried.

**Fix.** Forgetting a worker drops those notes. It lists its copies anew if it returns.

**Test.** `a_forgotten_workers_damaged_copy_is_forgotten_with_it`.

**Cost.** None.
