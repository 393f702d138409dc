# A repeated withdrawal of version 6 is not remembered

**How it showed.** An independent test of upgrades repeated a withdrawal that version 6 had made, with status 0. The restore of an older backup then counted her again.

**Cause.** Only a change of the withdrawals became a memo, and version 6 had made none.

**Fix.** The repeat of such a withdrawal becomes one too.

**Test.** The end of `a_file_that_version_6_dropped_in_her_absence_is_let_in_once_she_is_readmitted`.

**Cost.** One memo for each such repeat.
