# A restore gave back adopted files that an operator had taken away

**How it showed.** In an independent check the operator unshared a folder, and removed the data set that an analyst had adopted from it, as the
documents advise. After a restore her jobs read those files again.

**Cause.** The workers [remembered the unsharing](restore-readmits-revoked-credential.md), but not the removal. The blocks of a removed upload are
deleted, whereas adopted files stay where they are.

**Fix.** When an operator removes another user's data set that has adopted files, the same entry of the log records a withdrawal with its name and
id. A leader that learns of a lost one sets that data set aside, just before it repeats the other withdrawals. A later data set of the same name has another id.
A user's own removal is still undone by a restore.

**Test.** `a_restore_gives_back_no_adopted_files_that_an_operator_has_taken_away` in `sluice`.

**Cost.** The log and the workers' file of withdrawals each have a new variant, in protocol 5. A restore no longer undoes such a removal if it was a mistake.

## Single files

**How it showed.** An independent attempt to break this found that the first case holds, but that a file which the operator had taken out with `data drop` returned.

**A fix that was undone.** We built one. Such a drop from another user's data set recorded a withdrawal for each adopted file, and a leader that learned of lost ones dropped the files again.
An independent attempt to break it took a backup, dropped a file, adopted it again and restored the backup. A job then left that file out with status 0, although both the backup and the latest state had it.
Any addition since the backup has the same effect: the data set is left with a list of files that it never had. A wrong answer is worse than the old bug, so we took the fix out.
We did not build the other way, which is to set the whole data set aside. It may hold uploads, and no restore of that backup would bring them back.

**Test.** `a_restore_leaves_out_no_file_that_was_dropped_and_adopted_again` in `sluice` guards against that fix.

## Left

A restore still undoes a drop, and an edit that takes files out as it adds others. `known-issues/dropped-adopted-file-returns-with-a-restore` and
`known-issues/replaced-adopted-file-returns-with-a-restore` are expected to fail. Only the removals could be repeated, since the workers cannot keep what was added.

A restore also undoes the oldest removals once the withdrawals have outgrown 1 MB. And after a rollback, an unfinished job may read the data set when the leader learns of the removal.
The data set then stays.

**Since then.** This has been redesigned: [a right is checked at every use](../rights-at-every-use.md).
