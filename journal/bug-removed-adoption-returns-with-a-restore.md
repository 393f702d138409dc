# A restore gave back adopted files that an operator had taken away

**How it showed.** In an independent check the operator unshared a folder, and removed the data set that an analyst had adopted from it, as the
documents advise. After a restore her jobs read those files again.

**Cause.** The workers [remembered the unsharing](bug-restore-readmits-revoked-credential.md), but not the removal. The blocks of a removed upload are
deleted, whereas adopted files stay where they are.

**Fix.** When an operator removes another user's data set that has adopted files, the same entry of the log records a withdrawal with its name and
id. A leader that learns of a lost one sets that data set aside, just before it repeats the other withdrawals. A later data set of the same name has another id.
A user's own removal is still undone by a restore.

**Test.** `a_restore_gives_back_no_adopted_files_that_an_operator_has_taken_away` in `sluice`.

**Cost.** The log and the workers' file of withdrawals each have a new variant, in protocol 5. A restore no longer undoes such a removal if it was a mistake.

**Left.** A restore still undoes the dropping of single files, and the oldest removals once the withdrawals have outgrown 1 MB. The data set also stays if an
unfinished job reads it when the leader learns of the removal, as may happen after a rollback.

An independent attempt to break this found that the first case holds, and that a dropped file does return: `known-issues/dropped-adopted-file-returns-with-a-restore` is expected to fail.
