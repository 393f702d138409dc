# A withdrawal on full disks is never saved

**How it showed.** In an independent test of restores, a person was withdrawn while the workers' disks were full for a moment. After a later restore she was counted again.

**Cause.** A worker that could not save its memos tried again only when they next changed.

**Fix.** It tries every second. Nor is such a withdrawal [confirmed](../rights-fail-closed.md) until most workers have saved it.

**Test.** `a_worker_stores_a_withdrawal_as_soon_as_it_can`.

**Cost.** None.
