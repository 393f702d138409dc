# A file that was added again after a restore was deleted by another restore

**How it showed.** An independent tester attacked [the fix for equal files](adding-equal-files-voids-the-backup.md). She took a backup on Monday, dropped a file,
and took one on Tuesday. She restored Monday's, added the lost file again, and took one on Wednesday. A restore of Tuesday's then deleted the file, so Wednesday's had lost it.

**Cause.** The file was sent again under its old blob ids, which Tuesday's history had noted as removed. An upload that is resumed after a rollback
of the schedulers' disks writes such ids too, if the lost history had committed and removed it.

**Fix.** A restore forgets which blobs were removed, just as it carries out nothing else that its backup had planned. So it deletes no blob, whatever other histories have done.

Schedulers whose own disks come back cannot tell that from a restart, and still delete what they have removed. So a file also gets new ids if one of its blobs
dates from before the latest cold start and has no copy left, not even a damaged one or one on a worker that is down.

**What is left.** Those disks still delete the file if it kept its ids. It does if a holder was down at the removal or at the new upload, or if a rollback resumed its first upload.
New ids for every file from before a cold start would close the first case, but `data add` would then store everything twice after each outage, and a purge would void the earlier backups.
To forget removals at every cold start would close both, but a worker that missed one would keep removed data after any outage.

**Tests.** In the coordinator's suite `copies`, the three that begin with `a_file_that_is_added_again_outlasts` and the two that begin with `an_upload_that_a_rollback_resumes`.
One of each is expected to fail.

**Attack.** Another independent tester ran three random histories with 78 restores, and no restore deleted a blob. But a file got new ids while the workers to which its blobs had
moved were down, and those blobs were deleted when they joined, so that a newer backup lost it. The last release did the same.

In a first fix, a file was not noted as removed while its data set had an equal one. That cured this case. But a file that was dropped and added again
beside a job then kept its old blobs on the workers, which the simulator and a tester both found, so it was undone.

**Second fix.** A file is not noted as removed if the very edit that took it out brought an upload of the same name, length and hash. If the edit had to wait for a job,
its files are found by undoing the later edits, so the outcome is the same as without the job. The leader gives such an upload new ids only if an old blob dates
from before the cold start, so the rule does not have to test that. Logs of version 4, in which every upload had new ids, replay as before.

The tests are `the_old_blobs_of_a_file_that_is_added_again_under_new_ids_are_only_set_aside` in `copies`, and those in `meta/edits.rs`. With real processes, the newer
backup now has the file. No blob is left behind by a drop and an upload beside a job, or by `--replace` there and back. Nobody else has attacked this fix.

**Cost.** After a restore, removed blobs on a worker that missed their removal stay set aside until a purge. A file that has wholly lost a block from before
the latest cold start is not mended for earlier backups, or for a job that already waits for it. Its old blocks stay set aside until a purge, even if
the file is removed later. No format has changed.

An independent tester attacked the narrower fix: a file was uploaded again beside a job, three times at once, across an election, before a drain and after an upgrade.
Both backups kept it each time, and a purge left no blob.

**Since then,** [a trash](../trash.md) has closed what was left.
