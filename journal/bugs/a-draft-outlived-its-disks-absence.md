# A draft outlived its disk's absence

**Found by** `checker.nights --mornings`, in one of 30 runs.

**How it showed.** A worker's disk vanished for some seconds. After all data was removed, a temporary file with withdrawn people's names was still there.

**Cause.** The draft was dropped while its path led nowhere. Such files were cleared only when a worker started.

**Fix.** The listing of a disk, every ten seconds, deletes them when no draft is open there.

**Test.** `a_draft_that_was_dropped_while_its_disk_was_away_is_deleted`.
