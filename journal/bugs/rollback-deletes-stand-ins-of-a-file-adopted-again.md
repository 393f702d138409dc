# A rollback deleted the stand-ins of a file that had been adopted again

**Found by** a review of the fix for the same loss after a restore. The simulator then showed it.

**How it showed.** A file was removed and adopted again, and its holders were lost. The schedulers' disks were rolled back to between the removal and the adoption. The leader deleted the file's last copy.

**Cause.** A stand-in's id follows from its content, so the old removal named the new stand-in. No epoch had begun in between, so its holder looked like one that had merely missed the removal.

**Fix.** A stand-in of content that was given up before makes a memo, which all workers keep. A log that is shown one that it has never seen forgets its earlier removals of adopted files, as it does in a restore.
The stand-ins are then set aside. To forget them at every cold start would have been simpler, but would have kept removed data on a worker that was only down.

**Test.** `a_rollback_to_after_a_removal_keeps_stand_ins_only_if_their_file_was_adopted_again` in `sim`.

**Cost.** After such a rollback, the stand-ins of files that really were removed while their worker was down stay until a purge.
