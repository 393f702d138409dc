# A test stopped its client too early

**Found by** CI, on a busy machine.

**How it showed.** `parts_are_rendered_while_the_job_runs_and_that_work_may_be_lost` waited in vain for renderings.

**Cause.** It stopped the client after any line of progress. A slow client prints one while it hashes, before it has asked for renderings.

**Fix.** It waits for the line after the submission.

**Test.** The same.
