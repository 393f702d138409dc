# A worker was drained without one of its disks

**Found by** an independent test of drains.

**How it showed.** It was shown as drained while its unmounted disk had the last copies of some blocks.

**Cause.** Its new inventory replaced all that was known of it.

**Fix.** A worker with a failed disk is drained only while no blob lacks copies. The blobs that a worker came back without are remembered until they have enough others.

**Test.** `a_worker_is_not_drained_while_a_disk_that_it_lacks_may_have_a_lost_block`.

**Cost.** Data that is lost for good must be removed before such a drain ends.
