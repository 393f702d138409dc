# Pileups by path stay on a disk that was out

**How it showed.** In an independent review of rights, one of a worker's two disks was out during a withdrawal. When it was back, the pileups that had been kept of her file's path stayed on it.

**Cause.** Such runs were dropped only when the memo arrived. The other disk had the memo, so it was not sent again.

**Fix.** At its start, and when a disk works again, a worker compares its disks' memos. If they differ in a withdrawal, it drops the runs that it has kept by path.

**Test.** `pileups_by_path_leave_a_disk_that_was_out_at_a_withdrawal`.

**Cost.** A worker that knows of a withdrawal also loses those runs when it gains a disk.
