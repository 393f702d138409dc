# The copies on a read-only disk counted after it had died

**Found by** an independent test of failing disks.

**How it showed.** A disk turned read-only, and died ten seconds later. Its copies went on counting, and one more loss took an upload.

**Cause.** The blobs of a disk that refuses writes were read and listed again within a second, before any was repaired. Its death then changed no state, since it had failed already.

**Fix.** They rest for 30 s before they are read again, so repair comes first. They must count in the end, since they may be the last copies. [The spot check](dead-only-disk-went-on-counting.md) runs on failed disks too.

**Test.** `unread_losses::a_disk_that_was_read_only_counts_for_nothing_once_it_dies`.
