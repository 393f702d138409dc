# A restored version had no copies after its batch was rewritten

**How it showed.** An independent test of backups ran the guide's nightly script, which removes the night before. That rewrote a batch without a
replaced file, and the latest backup's newest output was lost. Another lost one by a merge and three drains.

**Cause.** A backup names batches, and their successors were only set aside.

**Fix.** [A merged batch says what it is](../batches-after-a-restore.md), and a store that misses members takes it in.

**Test.** `a_backups_version_is_read_from_the_batch_that_has_replaced_its_own`.

**Cost.** About ten bytes for each member in each merged blob. Batches that version 6 has merged have no label, and are not found.
