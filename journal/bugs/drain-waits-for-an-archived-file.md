# A drain waited for an archived file

**Found by** an independent test of operating a cluster.

**How it showed.** A worker from which an adopted file had been archived was never drained, though it had no copy.

**Cause.** The drain went by the copies in the catalog, and a worker did not tell a deleted copy from one in doubt.

**Fix.** A worker now says that a copy is deleted, by the rule that jobs use: its folder has other files, and no mount is missing. A drain does not wait for such a copy. It still waits if the folder is empty or gone. That cannot be told from a disk that is away, which might be wiped with the last copy.

**Test.** `a_drain_waits_for_a_disk_that_is_away_but_not_for_an_archived_file`. The script `known-issues/drain-waits-for-an-emptied-folder` shows what is left.
