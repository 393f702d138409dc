# A restore deleted the stand-ins of a file that had been adopted again

**Found by** an independent test of the changes to stand-ins.

**How it showed.** A file with a stand-in was removed before a backup, adopted again after it, and lost both holders. The restore deleted its last two copies.

**Cause.** A stand-in's id follows from its content, so the earlier removal seemed to name the later copies.

**Fix.** The catalog notes the epoch of each removal, and a restore forgets those notes, as it does for other blobs. A note from an earlier epoch does not count if a holder has strayed.

**Test.** `a_restore_sets_aside_the_stand_ins_of_a_file_that_was_removed_before_and_adopted_again`.

**Cost.** A stand-in whose worker was down from before the removal until after the restore is set aside until a purge. Schedulers whose own disks are all rolled back, with no restore, still believe the earlier removal.
