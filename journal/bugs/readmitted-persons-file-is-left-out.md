# A readmitted person's file is left out

**How it showed.** An independent test of withdrawals found it. A file of two people was added while one was withdrawn, and was dropped with the other. After the first was readmitted, `data add` still left it out.

**Cause.** The file was traced only under the person whose withdrawal had dropped it.

**Fix.** It is also traced under the withdrawn samples that its header names.

**Test.** `a_file_that_came_and_went_in_her_absence_is_let_in_when_she_is_readmitted`.

**Cost.** None. If only a sheet gave her a part of the file, it still stays out, with a warning, until the other is readmitted too.
