# A restore forgets racks, and a worker that has come back

**How it showed.** Independent tests of restores found both. Racks were named after the backup, one was off at the restore, and an upload was confirmed within the other.
A worker was forgotten before the backup and came back after it, and an adoption did not wait for it.

**Cause.** No memo had a worker's rack. And the memo of a worker's first joining stayed when it was forgotten, so its return made no new one.

**Fix.** Each change of a rack makes a memo. Forgetting a worker retires its memo.

**Test.** `a_restore_knows_the_rack_of_a_worker_that_is_away` and `a_forgotten_worker_that_comes_back_is_news_again`.

**Cost.** One more memo for each worker that has a rack. Racks that were named under version 6 have none, so take a backup after the upgrade.
