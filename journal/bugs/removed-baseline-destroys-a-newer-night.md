# After a rollback, the loss of a night's baseline destroyed that night

**How it showed.** An independent test of rollbacks took the schedulers back to the middle of a night that named a dropped sample. The night before then
expired or was removed, and the newer backup's night had no copies.

**Cause.** Uncommitted summaries that may name a withdrawn sample go with their baseline. That held also if a lost history had committed them.

**Fix.** A cold start cuts that tie. Such blobs are set aside like any others, and the store shows them as pending.

**Test.** `a_version_from_before_a_cold_start_does_not_go_with_its_baseline`.

**Cost.** Her name may stay in them until `sluice admin purge`.
