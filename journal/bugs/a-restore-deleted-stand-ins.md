# A restore deleted the stand-ins that were newer than its backup

**Found by** an independent test of backups.

**How it showed.** Both holders were lost after the backup. The restore unlinked the file's last two copies.

**Cause.** Stand-ins had ids of the kind that any leader deletes if its catalog lacks them.

**Fix.** A stand-in's id follows from its content. The leader takes it back if the catalog has such a file, and sets it aside if this log never knew it.

**Test.** `a_restore_takes_back_the_stand_ins_of_its_files_and_sets_others_aside` in `sim`.

**Cost.** The catalog remembers the ids of up to a million dropped stand-ins.
