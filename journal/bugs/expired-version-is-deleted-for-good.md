# An expiry, a recount or a restore had a store unlink its batches

**How it showed.** Independent tests of backups let a version expire after a replaced file, after `--reuse none`, or after a night that named a
dropped sample. No backup brought it back. Another restored a backup from the middle of a night, which destroyed that night's output in the newer backup.

**Cause.** Every member that left a batch counted as erased by a user, for whatever reason it left. So did a head whose changes had a name.

**Fix.** `catalog/src/cohort/erasure.rs` decides by one table, and remembers the members that it has spared, so that a later removal or withdrawal
reaches them in the trash. A restore spares what the backup was about to let go of.

**Test.** `versions_that_expire_after_a_drop_and_a_recount_come_back_from_the_trash`, `restoring_a_backup_from_the_middle_of_a_night_destroys_nothing_of_its_output`
and `a_withdrawal_erases_what_an_expiry_has_left_of_her_in_the_trash`.

**Cost.** A dropped file that is in an expired output stays in the trash for seven days. The catalog does not know whose a former file was, so any
withdrawal erases all of those, and an expired output that had one cannot come back.
