# A restore brings back a withdrawn person's replaced file

**How it showed.** In an independent test of restores, her file was replaced after a backup, and she was then withdrawn. After the restore her earlier file was in the data set again.

**Cause.** The workers' memo of the withdrawal had only the files that she had at that time.

**Fix.** It also has the names and contents of her former files, unless they had other samples. Those are dropped again. That only repeats a removal that a user made, provided that the file [has not stayed under another name](restore-drops-the-former-owner-of-her-files-name.md).

**Test.** `a_restore_does_not_bring_back_a_file_that_had_left_before_her_withdrawal`.

**Cost.** A name's hash and a content's hash in the memo, for each such file.
