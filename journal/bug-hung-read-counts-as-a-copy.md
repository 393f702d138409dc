# A copy whose reading hung was still counted

**How it showed.** A copy was replaced by a FIFO, which plays a disk that never answers. A download hung on it, and
the leader called that worker sick for a while. Four minutes later the copy still counted, and no other had been made.

**Cause.** A worker left the cluster only if a read of its scrub hung. The scrub rests for an hour between its passes,
and may take days to reach one file.

**Fix.** The store notes which reads of blobs are under way. The worker stays away while the oldest has waited for
150 s, whoever began it (`worker/src/scrub.rs`), so its blobs are copied anew.

**Test.** `a_worker_stays_away_while_any_read_of_a_blob_hangs`. With real processes, the copy was made anew after 157 s,
and the worker returned once the read had ended.

**Cost.** Each read of a blob takes a lock twice. One file that hangs keeps its whole worker away sooner than it did.

**Left.** Only reads of the worker's own process are watched: transfers, the reads that prove a copy, and the like. One
that hangs in a task's process still waits for the scrub.
