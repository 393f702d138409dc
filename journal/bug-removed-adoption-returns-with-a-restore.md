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

## Single files

**How it showed.** An independent attempt to break this found that the first case holds, but that a file which the operator had taken out with `data drop` returned.

**Fix.** Such a drop from another user's data set records a withdrawal for each adopted file, in the same entry of the log. A leader that learns of lost ones drops the files again, with an ordinary edit.
If that is not possible, as when the restored data set has no other files, it sets the data set aside.

**Test.** `a_restore_gives_back_no_adopted_file_that_an_operator_has_dropped` in `sluice`.

**Cost.** Both formats have one more variant. A file that was dropped and added again since the backup is missing after a restore, as it was in between.

## Left

A restore still undoes an edit that takes files out as it adds others: `known-issues/replaced-adopted-file-returns-with-a-restore` is expected to fail. To repeat only its removals would leave a
list of files that the data set never had, and jobs would count too little without a word. The workers cannot keep what it added.

A restore also undoes the oldest removals once the withdrawals have outgrown 1 MB. And after a rollback, an unfinished job may read the data set when the leader learns of the removal.
That job keeps its files, and a data set that was removed as a whole stays.
