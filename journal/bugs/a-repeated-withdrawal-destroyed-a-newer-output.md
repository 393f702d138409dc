# A withdrawal that a restore repeated destroyed a newer output

**Found by** two independent tests of backup and restore.

**How it showed.** She was withdrawn, and her night was kept. A mere restore of a backup from before that night destroyed it for the newer backup too.

**Cause.** The restored leader repeated the withdrawal, saw no output with her, and erased her batch.

**Fix.** Such a member goes to the trash. A user's repeat of her withdrawal, or a purge, deletes her there.

**Test.** `a_withdrawal_that_a_restore_repeats_destroys_no_newer_output`.

**A review of the fix** found that anybody's withdrawal or readmission deleted her. Only her own does now.
