# A new leader forgot a disk that was away

**Found by** an independent test of the operator's tools.

**How it showed.** Workers were started without one of their disks, and drained. After a restart of the scheduler one was called drained, though that disk had a blob's last copy.

**Cause.** Only the leader's memory had the blobs that a worker had come back without.

**Fix.** The log goes on naming such a worker as a holder, until the blob has enough other copies.

**Test.** `no_leader_calls_a_worker_drained_that_has_returned_without_a_last_copy` in `sim`.

**Cost.** One more entry in the log when those copies are replaced.
