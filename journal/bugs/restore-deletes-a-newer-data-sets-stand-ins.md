# A restore can delete the stand-ins of a newer data set

**Found by** an independent test of the operator's tools. **It is not fixed.**

**How it shows.** After a backup a second data set adopts a file, its person is withdrawn from the first, and only stand-ins are left. A restore of that backup repeats the withdrawal, and deletes them. So does a new `data drop`.

**Cause.** The restored catalog knows of no other file with that content, and a removal in the present epoch names every stand-in of it.

**What a fix needs.** To spare every stand-in from a lost history would keep removed data, which `a_removal_after_a_restore_reaches_a_stand_in_that_the_backup_never_had` forbids.
Workers would have to remember which data sets a stand-in served. That has not been tried.

**Test.** `a_removal_after_a_restore_spares_the_stand_ins_of_a_newer_data_set` in `sim` is expected to fail.
