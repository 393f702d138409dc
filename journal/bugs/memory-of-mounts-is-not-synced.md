# A power cut emptied a worker's memory of mounts

**How it showed.** An independent tester of the operator's tools cut the power soon after workers had seen a mount that `/etc/fstab` does not name, and did not
mount it again. `sluice-mounts` was empty, and an adoption left out the files below that mount, with status 0.

**Cause.** The file was renamed into place without a sync.

**Fix.** The file and its folder are synced.

**Test.** `the_memory_of_mounts_is_synced_before_it_replaces_the_old_one`.

**Attack.** Another independent tester repeated the power cut, and the adoption was refused.

**Cost.** Two syncs when a worker starts, when a mount appears, and when a listing finds a new folder.
