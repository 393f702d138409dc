# A worker whose root was not mounted answered that it had no files

**How it showed.** With one root missing, or a bare mount point, adoptions succeeded without that worker's files. After a first fix, a
mount point that was not in `/etc/fstab` still passed for an empty folder, and a folder whose files had all been deleted was refused as unmounted.

**Cause.** A folder that was missing was taken for an empty one. Then the worker judged by the catalog alone, and remembered nothing of its own.

**Fix.** The leader tells each worker in which folders the catalog has files of its own. `worker/src/mounts.rs` reports a root that is missing or is no longer a
mount point, and a known folder that is missing or empty. That worker is absent: an eager adoption fails, a lazy one asks again
until `--input-timeout`, and `--allow-absent` names it. Hidden files such as `.keep` do not keep a folder from being empty.

An empty folder that is not mounted is also reported if `/etc/fstab` or an enabled unit of systemd names it, or if the worker has ever seen it
mounted, at a start or at a listing. The worker keeps that in the file `sluice-mounts`. For each folder in which it has listed files, it also keeps
the folder's inode, its time of birth, its mount point and the name of one file. The very same folder is believed when it is empty, unless another file
system below it had files. One whose file system is gone, together with that file, is reported even if something has been written into the bare mount point.

An independent attempt to break the fix found that one stray file hid a mount point that `/etc/fstab` names, if nothing had been listed there before. A mount point that
is named must now be mounted, whatever it holds (`a_file_does_not_hide_a_mount_point_that_fstab_names_and_that_was_never_listed`), so a stale line there makes its worker absent.
One that was only seen mounted was still believed once it had gained a file, because that was also how a disk was given up. Now it too must be mounted,
whatever it holds. A disk is given up by removing the folder, or by an empty file `.sluice-not-mounted`
(`a_file_does_not_hide_a_mount_point_that_was_only_seen`).

A second look at the argument below found it sound, but its premise too wide. A worker that started before its disk was mounted, and listed nothing while it was,
had "never seen" a mount that was there for months. Workers now look every 5 s (`a_mount_that_came_after_its_worker_had_started_is_remembered`).

**Test.** `a_worker_whose_folder_is_not_mounted_is_absent`, `a_folder_whose_files_were_deleted_is_empty_also_after_a_restart`,
`a_mount_point_is_remembered_though_nothing_was_ever_adopted_from_it`, `a_file_that_was_written_into_a_bare_mount_point_does_not_hide_it` and
`an_empty_folder_is_a_bare_mount_point_if_it_should_have_been_mounted_at_boot`.

**Attacked.** An independent check emptied a worker's own folder, so that it remembered nothing, put an empty folder in place of its root, and changed
the leader. `data add --adopt` was refused and `run --adopt` failed after `--input-timeout`, both naming the worker. With a dangling link for that
root, `data adopt` was refused too.

**Cost.** A worker whose folder was deleted or made anew, or whose disk was replaced, is absent for that folder until its files are dropped from their data sets. So is
one that an earlier build listed and that is emptied before its next listing. The mount point of a retired disk must be removed or marked, and so must a folder on which something was mounted only for a while.

**A second independent attempt** found two bugs, with real processes. A mark that was left in the mount point hid the disk again, once that had been put back and had gone
missing. A worker now stores when it found each point mounted, and a mark counts only if it is later (`a_disk_that_was_given_up_and_mounted_again_is_missed_again`). And a
snapshot that had once been mounted under `.snapshot` blocked every adoption above it, though a listing passes over hidden folders
(`a_snapshot_that_was_mounted_in_a_hidden_folder_is_not_missed`). By reading, the list also grew without end on a machine that starts containers under a root. Once over 1,000 points
are not mounted, those that no longer exist are now forgotten; that has no test. [A third attempt](older-copy-under-a-mount.md) found three more ways in.

**Left.** No adoption can refuse a mount point that nothing on its machine names and that was never seen mounted. Take two clusters. In one, a
worker has an empty folder because it has no input tonight. In the other, someone means to mount a disk on that folder by hand, and has not. Every file
that a worker or the leader can read is the same in both, and so is the request. Any rule therefore gives both the same answer, and the first is ordinary use,
which must be accepted. That other workers have a mount at that path does not tell them apart either, since machines are mixed.
Nor does the folder's age, or that it has never held a file: one that was made on every machine for later input is the same in both.

Only the user knows, and can say so by naming the files. `data adopt` and `run --adopt` name the workers that have no file of the data set, which is
a warning and no fix; `submit` and `data adopt --lazy` end too early to do so. `known-issues/mount-point-never-seen-mounted` used to accept such a
warning, and now asks for a refusal.
