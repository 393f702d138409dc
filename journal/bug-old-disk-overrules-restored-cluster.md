# An old disk overruled a restored cluster

**How it showed.** A scheduler returned with its disk from before a restore. Its higher term overwrote the other two
logs, and confirmed data sets vanished.

**Cause.** Terms begin again at a restore. They also recur after all disks are rolled back, so a disk from the abandoned
future could do the same.

**Fix.** A restore extends the [history](bug-empty-cluster-overwrites-real-log.md) of its backup. A disk of an earlier
history counts as empty, and its log is kept as `raft.redb.replaced-N`. Of two branches of one cluster, one gives way
only if a majority is running in the other. Otherwise an operator must choose, since nothing shows which is wanted.

**Test.** `a_disk_from_before_a_restore_catches_up_and_its_log_is_kept` and
`a_disk_from_before_a_rollback_catches_up_and_its_log_is_kept` in `consensus`.

**Cost.** The log has new fields. Restores that an earlier release made have no mark, and cannot be told from the
history that they replaced.
