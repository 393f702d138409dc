# A stand-in outlived a removal after a restore

**Found by** an independent test of the changes to stand-ins.

**How it showed.** A stand-in was made after a backup. After the restore its file was removed before its worker joined, and it stayed.

**Cause.** The catalog remembered only the stand-ins that it had dropped, and the restored one never had this one.

**Fix.** It also remembers the content of each adopted file that is removed, dropped or withdrawn.

**Test.** `a_removal_after_a_restore_reaches_a_stand_in_that_the_backup_never_had`.

**Cost.** An id and an epoch for each such file, for about a million files at most.
