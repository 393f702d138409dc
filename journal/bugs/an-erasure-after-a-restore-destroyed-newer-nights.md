# An erasure after a restore destroyed the newer nights

**Found by** an independent test of backup and restore.

**How it showed.** An older backup was restored, and an old night with a dropped file was removed. With the newer backup restored, all newer nights had no copy.

**Cause.** The store took in the lost history's merged batch, rewrote it without the members that it did not know, and set it aside again. The erasure of any known member then deleted it, with the others' only pileups.

**Fix.** The unknown members stay in the store, under their old marks, until a purge. Each rewrite carries them along, and a newer backup finds them by the label. To forget the batch instead would have left the erased person in it.

**Test.** `a_newer_backups_night_outlives_an_erasure_under_an_older_one`.

**A review of the fix** found that the status said nothing of those members. Their batches count among the blobs that only a purge erases.
