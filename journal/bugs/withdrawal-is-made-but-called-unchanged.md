# A withdrawal is made, and the command says that nothing has changed

**How it showed.** An independent test of faults found it. The scheduler died just after the edit, and the command ended with status 3.

**Cause.** The errors of the questions that follow the edit were passed on as the command's own.

**Fix.** They give status 1, and say that the withdrawal is made and that a repeat finishes it.

**Test.** The suites have none. The script that found it was run again.

**Cost.** None.
