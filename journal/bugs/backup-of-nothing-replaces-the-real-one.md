# A backup of an empty cluster replaced the real one

**How it showed.** Schedulers lost their disks and founded a new cluster, and the next routine backup replaced the only
file that knew the data.

**Cause.** The file was replaced without being read.

**Fix.** A backup of another cluster, or a file that is no backup, is refused. One of the same cluster is replaced only
if there has been no cold start since, and each of its blobs is still known or was removed. Otherwise it is kept beside
the new one, so that routine backups go on after a restore.

**Test.** `a_backup_never_replaces_one_that_knows_more`.

**Attacked.** An independent check sent another cluster's backup to a hard link of the real one, and through a chain of
two symbolic links. Both were refused, and the file was unchanged. Two clusters then wrote to one new name at the same
moment, 30 times. Each time exactly one succeeded.

**Cost.** The old file is read, and one more file is left after each cold start.
