# A worker whose folders were removed while it ran never recovered

**How it showed.** With `cache` removed from the workers' folders, as one might do to make room, no `variants` job ended until they were restarted.
With `blobs` removed, the worker never stored a blob again. Repair could not use it, so a drain of one of the two others never ended. It went on
counting the blobs that were gone, until a read or the scrub met each. With its marks removed too, it went on writing, and then refused its own folder at
its next start. And with a file in the place of one worker's `scratch`, a job never ended, and said that it had one second to go.

**Cause.** Both folders were made only at the start. The error for a path through a file was blamed on the job, which may choose such a name, so
segments were sent to that worker again and again.

**Fix.** The cache is opened again before each new file. The store makes its folder again within a second, with the marks of its format and
its cluster if those have gone too, and at once reports all that was in it as lost. Any failure to make a job's folder is the machine's.

**Test.** `it_is_sent_again_after_the_workers_caches_have_been_removed`, `a_job_goes_round_a_worker_whose_scratch_is_no_folder` and
`a_worker_whose_folder_is_emptied_while_it_runs_takes_copies_again_and_can_restart`.

**Cost.** One `stat` each second.

**Left.** Single blobs that are removed are found only by reads and the scrub, like any other damage.

An independent attempt to break this unmounted a running worker's disk. The worker laid its folder out anew in the bare mount point, and confirmed copies there, which were hidden
when the disk came back. It now does so only on the file system that it started on. Otherwise it reports its blobs as lost and takes none, until the disk is back or it is restarted. The test is
`a_worker_whose_disk_is_unmounted_stores_nothing_in_the_bare_mount_point`.

**A running worker now lays its marks again** if only they are missing, as after a slow removal that came to them last. That costs a `stat` and a listing each second. The test is
`a_worker_whose_marks_are_removed_while_it_runs_can_restart`.

**A worker that is killed within a second of the removal** may still refuse its folder, and names what to delete. `known-issues/worker-killed-as-its-folder-is-emptied` is expected to fail.
A fix was built and undone. It wrote a line of text in `lock`, which stood in for the mark if `blobs` was gone too. An independent attempt to break it emptied a folder but for the lock, and put a user's files there
under names that a worker uses. The next worker started, and deleted or replaced four of them. That is worse than a refusal, and `a_lock_that_a_worker_left_does_not_make_someones_files_its_own` now guards against it.
Any mark that outlasts the emptying, such as an extended attribute, has the same flaw.

**The same attempt unmounted a disk over an old folder of blobs,** such as a worker leaves that was once started before its disk was mounted. Nothing was missing there, so the worker never looked at the device. It confirmed
an upload in the mount point, and its other blobs still counted. It now looks before each new blob and each second, which costs a `stat`. A disk that comes back as another device is known by its lock.
The test is `a_worker_whose_disk_is_unmounted_does_not_go_on_in_an_old_folder_beneath_it`.

**A second attempt** used loop devices with ext4. A disk that came back as another device was taken again, and its copies counted again. A worker on an overlay, on btrfs or on a subvolume of it took copies as usual.
But another disk with a worker's folder was taken for this one's, and confirmed an upload, since the locks of new disks get one inode number. The lock's time of birth is now compared too. The tests are
`a_worker_takes_no_other_workers_disk_for_its_own` and `a_disk_that_comes_back_as_another_device_is_known_by_its_lock`. A file system without times of birth still has only the number.
A third attempt unmounted a running worker's disk and mounted its image as another device, on ext4 with and without times of birth. Each time the worker counted its copy again and took a new one.
