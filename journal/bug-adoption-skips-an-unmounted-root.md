# A worker whose root was not mounted answered that it had no files

**How it showed.** With one root missing, or a bare mount point, adoptions succeeded without that worker's files.

**Cause.** A folder that was missing was taken for an empty one.

**Fix.** The leader tells each worker in which folders the catalog has files of its own. `worker/src/mounts.rs` reports a root that is missing or is no longer a
mount point, and a known folder that is missing or empty. That worker is absent: an eager adoption fails, a lazy one asks again
until `--input-timeout`, and `--allow-absent` names it. An empty folder that `/etc/fstab` names and that is not mounted is reported too, and hidden files such as
`.keep` do not keep a folder from being empty. Any other mount point that was never seen mounted looks like any empty folder.

**Test.** `a_worker_whose_folder_is_not_mounted_is_absent`, `an_empty_folder_is_a_bare_mount_point_if_it_should_have_been_mounted_at_boot`.

**Cost.** A worker whose adopted files were all deleted, or whose disk was replaced, is absent for that folder until they are dropped from their data sets.
