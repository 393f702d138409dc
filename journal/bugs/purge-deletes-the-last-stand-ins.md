# A purge after a restore deleted a file's last stand-ins

**Found by** an independent test of the operator's tools.

**How it showed.** Only stand-ins were left of a file, and the backup lacked them. A purge straight after the restore deleted both.

**Cause.** They counted as set aside until the first review had taken them back, and that waits for the workers to settle.

**Fix.** A purge spares every stand-in whose content an adopted file of the catalog has, also in the trash.

**Test.** `a_purge_straight_after_a_restore_spares_the_stand_ins_of_the_backups_files` and `a_stand_in_comes_back_from_the_trash_when_both_holders_are_lost_together` in `sim`.

**Cost.** A needless stand-in of a listed file stays in the trash until its time is up, or room is short.
