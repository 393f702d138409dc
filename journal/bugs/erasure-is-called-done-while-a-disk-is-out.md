# An erasure was called done while a disk was out

**How it showed.** An independent test of withdrawals erased a sample while a worker ran without one of its disks. The status showed nothing pending.

**Cause.** It named only workers that were down.

**Fix.** It also names those that lack a disk.

**Test.** `an_erasure_is_pending_on_a_worker_that_lacks_a_disk`.

**Cost.** None.
