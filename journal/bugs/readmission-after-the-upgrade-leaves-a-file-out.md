# A readmission after the upgrade leaves a file out

**How it showed.** An independent test of upgrades found that [a readmitted person's file](readmitted-persons-file-is-left-out.md) was still left out if version 6 had made the withdrawals.

**Cause.** Only a new withdrawal traced a dropped file under the absent people whom its header names.

**Fix.** When such a file is added, it is let in if its header names both the person with whom version 6 dropped it, and one who was absent then and is back now. It is marked for the first, so she is not counted.

**Test.** `a_file_that_version_6_dropped_in_her_absence_is_let_in_once_she_is_readmitted`.

**Cost.** Version 7 stores one more flag for each withdrawal.
