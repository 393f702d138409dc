# A night's advice made the next one ask again

**Found by** `checker.nights`, in one of eight runs.

**How it showed.** A night asked for `--since`, and got the job that it had named. The next night asked the same, and listed the same withdrawal again.

**Cause.** It named the last job that it might undo. If she had later changes with other options, to count from that one made an aside.

**Fix.** It still says which job it might undo, but advises none from before her last changes. If she has not applied that one, it asks for the last that she has.

**Test.** `a_night_that_asks_names_no_job_from_before_her_last_changes`.
