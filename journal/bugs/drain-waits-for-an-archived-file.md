# A drain waited for an archived file

**Found by** an independent test of operating a cluster.

**How it showed.** A worker from which an adopted file had been archived was never drained, though it had no copy.

**Cause.** The drain went by the copies in the catalog, and a worker did not tell a deleted copy from one in doubt.

**Fix.** A worker now says that a copy is deleted, by the rule that jobs use: its folder has other files, and no mount is missing. A drain does not wait for such a copy.

At first it still waited if the folder was empty, like that of a disk that is away, which might be wiped with the last copy. But the folder's times tell them apart: the real one was made before the file was listed, and has changed since.
The drain still waits if the folder is gone, or if its file system records no time of birth.

**Test.** `a_drain_waits_for_a_disk_that_is_away_but_not_for_an_archived_file` and `a_drain_does_not_wait_for_a_folder_whose_files_were_all_archived`.
