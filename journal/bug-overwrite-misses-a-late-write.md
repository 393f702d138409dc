# `--overwrite` lost what was written after its last check

**How it showed.** A user wrote an object on S3 between the delivery's last listing and the completion of its upload, and the upload replaced it with status 0.
In a folder, a write through a descriptor or a mapping that stayed open went to a deleted file. So did a file that a shell made in the old folder after its last check.

**Cause.** The check and the deletion were two steps, and the second did not depend on the first.

**Fix.** On S3 each completion is conditional: `If-Match` with the ETag that was checked, or `If-None-Match` for a new name. A repeat whose first answer was lost is refused too, so
the client then looks whether the object has the ETag that follows from its own chunks. The prefix is checked again after old objects have been deleted, since one that was edited
survives its conditional deletion, and would have passed for a part of the new output.

The old folder is no longer deleted as a tree. Each file is moved to a folder that no other program is in, where a lease tells whether anyone has it open or mapped for writing. It is then
hashed, and deleted only if it has no writer and its mark is right. Folders are removed only if they are empty. What is left becomes `DIR.kept-*`, and the command says so, in Python
as a warning. We do not refuse to replace a file that is only open, because a paused worker of the last delivery can hold it so. While the hidden folder holds the old output it has a `README`, in case the command is killed.

**Test.** `overwrite_spares_an_object_that_is_written_after_its_last_look`, `a_delivery_whose_answers_are_lost_succeeds_and_leaves_no_upload`,
`overwrite_keeps_a_file_that_is_still_open_or_mapped_for_writing`, `what_is_written_from_within_a_folder_after_its_last_check_is_kept` and, in Python,
`test_a_file_that_is_being_written_is_kept_with_a_warning`. `an_exchange_that_is_undone_loses_a_file_from_neither_folder` now looks for the kept file where the refusal says that it is.

**Cost.** An old folder is read four times, and not three. On S3 a delivery that meets such a write fails after it has deleted the old `_SUCCESS`, and must be repeated once the object is moved away.

**Left.** Nothing tells a process that someone has a file open if the file is another user's (`known-issues/overwrite-cannot-see-who-writes-anothers-file`), or if the writer is on another machine. The kernel refuses the lease in the first case,
and hides other users' descriptors in `/proc`. NFS and SMB refuse a lease for other reasons too, so none is asked for there. To keep every such file would leave a whole output behind each night, and to refuse would forbid
`--overwrite` in shared folders. A store that answers a conditional completion with "not implemented" gets a plain one, and has the old gap:
`overwrite_spares_a_late_write_on_a_store_without_conditional_completion` is expected to fail.

An independent attempt to break this tried other users' outputs, read-only ones, and a program that broke the lease hundreds of times, which ended no command. It found that
[every overwrite would fail on Amazon's S3](bug-conditional-completion-on-other-stores.md), which is fixed.
