# A night took a file that it could not look at for unchanged

**Found by** an independent test of cohorts.

**How it showed.** A file was rewritten in a folder that its worker could not enter. The night committed the old counts, and named nothing.

**Cause.** Any error was a blind spot, and those were heeded only on shared storage. Errors behind links, and of questions by name, were dropped too.

**Fix.** [An error is a verdict of its own](../an-error-is-not-an-answer.md). It is asked about again, and fails the night after `--input-timeout`.

**Test.** `a_night_waits_for_a_file_that_its_holder_cannot_look_at_and_then_fails`.
