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

**A second fix.** The kernel refuses a lease on another user's file, and NFS and SMB refuse one for other reasons too. Such a file was deleted even if the user herself had it open. Now the client searches `/proc` for
a descriptor or a shared mapping that can write it, once for every 256 files that it has moved aside. A colleague's processes cannot be looked into. So another user's file is also kept if any of those
has the right to write it, or if `/proc` hides them. That leaves an old output behind at most when the folder changes hands, since the new files are the user's own.
`overwrite_keeps_a_colleagues_file_only_if_someone_may_be_writing_it` tests this on a local disk. Nothing ran on NFS.

A store that answers a conditional completion with "not implemented" gets a plain one. The client now looks at the object just before that, so the gap is one round trip, and no longer all the time since the listing.
The test is `a_store_without_conditional_completion_is_asked_just_before_each_object_is_replaced`.

**Left.** Where there is no lease, a writer is missed who is on another machine or outside the client's container. So is a process of root's,
and on a network file system a colleague who writes the user's own file. The client sees the same with such a writer as without, so the only safe rules are never to delete such a file, which would leave a whole output behind
each night, or to refuse every `--overwrite` there. We built neither.

The last round trip on a store without conditional completion cannot be closed either, and `overwrite_spares_a_late_write_on_a_store_without_conditional_completion` is expected to fail. Such a store has two kinds of write. A completion
replaces whatever came before it, and it can be delayed past any look. A plain write can have a condition, but no successor can abort it, so that of a paused client could add an object beside another delivery's `_SUCCESS`.
Only refusing every delivery to such a store would be safe.

An independent attempt to break this tried other users' outputs, read-only ones, and a program that broke the lease hundreds of times, which ended no command. It found that
[every overwrite would fail on Amazon's S3](conditional-completion-on-other-stores.md), which is fixed.

An attempt on the second fix had two users replace an output of 700 files in turn, also with leases made to fail. Files with writers were kept in each batch, and a user's own output was never kept without one.
A command that is killed in a batch leaves that batch's files in its hidden folder, under random names.

**Later.** [One rule](../overwrite-keeps-the-old-folder.md) has dealt with what was left, and the known issue is gone.
