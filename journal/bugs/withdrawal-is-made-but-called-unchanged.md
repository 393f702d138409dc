# A withdrawal is made, and the command says that nothing has changed

**How it showed.** An independent test of faults found it. The scheduler died just after the edit, and the command ended with status 3.

**Cause.** The errors of the questions that follow the edit were passed on as the command's own.

**Fix.** They say that the withdrawal is made and that a repeat finishes it. At first they gave status 1, on which scripts give up, as a later independent test showed. An outage now gives status 4.

**Test.** The suites have none. The script that found it was run again.

**Cost.** None.
