# A removal after a restore erased a file that had come back

**Found by** an independent record of clients' requests.

**How it showed.** A file was dropped before a backup, and added again after it. Under that backup its last output was removed, and the newer backup's night was lost.

**Cause.** The store erased a dropped file as soon as the outputs that it knew of were removed.

**Fix.** After a restore, all files that are out of the data set count as being in a backup, and go to the trash. A person who was withdrawn before the backup is still erased when a user removes her outputs, unless the lost history [has readmitted her](erasure-after-a-restore-destroys-a-readmitted-night.md).

**Test.** `a_file_that_came_back_after_a_backup_outlives_a_removal_under_that_backup`.
