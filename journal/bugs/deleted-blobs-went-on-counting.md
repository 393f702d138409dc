# Blobs that were deleted under a worker went on counting

**Found by** an independent test of failing disks.

**How it showed.** Blob files were deleted under two running workers, and still counted 40 s later.

**Cause.** Only a read could notice it.

**Fix.** A worker compares its list with the folder every ten seconds.

**Test.** `unread_losses::a_blob_that_is_deleted_under_its_worker_is_made_again`.
