# An old disk overruled a restored cluster

**How it showed.** A scheduler returned with its disk from before a restore. Its higher term overwrote the other two
logs, and confirmed data sets vanished.

**Cause.** Terms begin again at a restore. They also recur after all disks are rolled back, so a disk from the abandoned
future could do the same.

**Fix.** A restore extends the [history](empty-cluster-overwrites-real-log.md) of its backup. A disk of an earlier
history counts as empty, and its log is kept as `raft.redb.replaced-N`. Of two branches of one cluster, one gives way
only if a majority is running in the other. Otherwise an operator must choose, since nothing shows which is wanted.

**Test.** `a_disk_from_before_a_restore_catches_up_and_its_log_is_kept` and
`a_disk_from_before_a_rollback_catches_up_and_its_log_is_kept` in `consensus`.

**Attacked.** An independent check restored five schedulers twice from one backup, with several elections before each
restore, and uploaded a data set. Two then returned together, one with a disk from before each restore. Both caught up.
Two of the other three were killed, and the data set was read back.

**Cost.** The log has new fields.

## A restore that an earlier release made

**How it showed.** We restored three schedulers with the program of version 4, uploaded a data set, and upgraded. One of the three started with its disk from
before the restore, which had a higher term. The data set was gone. If that disk came after the first start of the new program, it caught up, because that start leaves a mark.

**Cause.** Neither log had a mark, so they passed for one history.

**Fix.** The old release drew a random offset for its ids at each restore and each cold start. A starting scheduler lists these *epochs* as it replays its log.
Among logs without marks, one whose epoch another log has left is behind, whatever its terms say. Logs whose epochs are not seen to be in line are foreign to each other,
so nothing is overwritten and the operator chooses. We did not let a majority of disks decide, since the restored one may be the minority. Nothing new is stored.

**Test.** `a_disk_from_before_a_restore_that_left_no_mark_overwrites_no_log` and `a_disk_from_before_a_rollback_that_left_no_mark_catches_up` in `consensus`,
and the tests of `history.rs`. With the real old program, the case above now waits, says why, and keeps the data set once the stray folder is moved away.

**Cost.** A snapshot has only its latest epoch. So a disk that merely missed a cold start of the old release, over 512 entries before the upgrade, is foreign too. Four others
go on without it and it then catches up. Two others wait until it is moved away.

**An independent attempt to break the fix** upgraded real clusters of three and five from version 4: at once and one by one, after a restore, from a backup, and with one scheduler
lagging, down or empty. All kept their data. Only the case under "Cost" waited: one of three had been down since before a start with `--presume-lost`, and came back at the upgrade.
No rule can spare it. One short log of an unknown epoch beside two long ones is also what a restored disk beside two old ones looks like.
`a_disk_that_has_only_missed_a_cold_start_that_left_no_mark_catches_up` in `consensus` shows the wait, and is expected to fail.
