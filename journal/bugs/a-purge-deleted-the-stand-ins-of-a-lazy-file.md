# A purge deleted the stand-ins of a lazily adopted file

**Found by** a review of the fixes for stand-ins.

**How it showed.** The backup had the file without its hash, and only stand-ins were left. After the restore, a purge deleted them.

**Cause.** A purge spared stand-ins by their files' hashes.

**Fix.** It spares all while a file that awaits its hash has no copy.

**Test.** `a_purge_spares_the_stand_ins_of_a_file_that_the_backup_has_yet_to_hash`.
