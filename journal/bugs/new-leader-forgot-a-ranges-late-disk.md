# A new leader called a worker drained whose late disk had the last copy of a range

**How it showed.** An independent test of the stored data found it. The worker had come back before its disk was mounted. The leader rightly kept it draining, but its successor did not.

**Cause.** The log names a worker that has come back without a plain blob, until that is replaced. It dropped such a worker from a range's placement at once.

**Fix.** It stays among the range's other holders until those blobs have their copies. Each new leader so finds them missing again.

**Test.** `no_leader_calls_a_worker_drained_whose_absent_disk_has_the_last_copies`.
