# `data add` of equal files made earlier backups lose them

**How it showed.** An independent tester of the operator's tools found it. She uploaded `in/*`, took a backup, and gave `data add cohort in/*`
when a new sample had come. After a restore the data set had no copies, although nobody had removed or changed a file.

**Cause.** An equal upload was sent again under new blob ids, and took the stored file's place. The old blobs, which were all that the backup knew,
were noted as removed and deleted. `--replace` and `--remove` of the same name did the same. By the code, a rollback of the schedulers' disks lost them too.

**Fix.** A file of the same name, length and hash keeps the stored blocks. The leader has their copies read, and has the client send
each one that is lacking under its old id. So a lost or damaged file is mended for the backups too, and a worker that is down changes no id.
The edit still replaces the file's record, since that names the source, which a job must not count twice.
A blob can therefore be in several versions of a data set, and is let go with the last of them.

An edit that relies on stored blocks must not follow one that deletes them. So an upload waits for the proposed changes to its data set,
and starts again, with what it has sent, if the equal files are no longer those that it began with.

**Siblings.** A repeated `data put` stores nothing anew, and adopted files are never deleted. An adoption leaves an equal upload as it is,
but was confirmed if that upload's copies had gone unnoticed. It now has them read first. A copy on a worker that is down or draining is not read,
and so does not count (`an_adoption_does_not_rely_on_an_uploaded_copy_that_it_cannot_have_read`). The adoption is refused while a block has no other.

**Tests.** `files_that_are_added_again_stay_in_an_earlier_backup`, `a_file_that_is_added_again_is_mended_for_an_earlier_backup_too` and
`an_adoption_finds_out_that_the_uploaded_file_which_it_would_leave_is_lost` in `sluice`. In the coordinator's suite `copies`,
`a_file_that_is_added_again_beside_a_job_keeps_its_blobs_until_it_is_dropped` and `an_upload_does_not_rely_on_stored_blocks_that_a_drop_is_about_to_delete`.

**Attack.** Another independent tester made about 4,800 additions, 680 drops and 760 jobs under 75 faults, and then 12 restores, with no loss or wrong answer.
But a lost file that was added again after a restore was deleted by the restore of another backup. That has a page of its own.

**Cost.** The workers read every copy of such a file, in place of receiving it. The client sends every copy of a block that is wholly lost.
`--block-size` no longer cuts a stored file anew. No format has changed, and old logs replay as they did, since none has a blob in two versions.
Backups that an earlier `data add` has spoilt stay so.
