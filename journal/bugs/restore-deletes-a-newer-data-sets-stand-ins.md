# A restore deleted the stand-ins of a newer data set

**Found by** an independent test of the operator's tools.

**How it shows.** After a backup a second data set adopts a file, its person is withdrawn from the first, and only stand-ins are left. A restore of that backup repeats the withdrawal, and deletes them. So does a new `data drop`.

**Cause.** The restored catalog knows of no other file with that content, and a removal in the present epoch names every stand-in of it.

**Fix.** If a stand-in serves several data sets, or its content has left the catalog before, the workers keep a memo of each data set that relies on it. The memos of a lost history become claims.
A claimed stand-in is set aside when its file goes. A claim ends when its own data set drops the file, when the file's own copies are read and found sound, or with a purge.

To spare every stand-in of a lost history would have kept removed data, which `a_removal_after_a_restore_reaches_a_stand_in_that_the_backup_never_had` forbids.
The claims also replace [the memo with 12 bits of an id](a-rollback-kept-a-withdrawn-persons-stand-in.md).

**Test.** `a_removal_after_a_restore_spares_the_stand_ins_of_a_newer_data_set` in `sim`, and `a_newer_backup_brings_back_a_stand_in_whose_file_an_older_one_has_dropped`.

**Cost.** Up to 1 MiB of memos, which is about the latest 100,000 such uses. A withdrawn person's file that a lost data set also had stays until a purge, as that data set's uploads do.
