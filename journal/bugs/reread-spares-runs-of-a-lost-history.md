# `--reuse none` spared the pileups of a lost history

**How it showed.** An independent tester of the core found it by reading.

**Cause.** A check retired the runs of all jobs up to the newest job's number. Each cold start skips a random count of numbers, so a history that a restore
or a rollback has lost may have had higher ones. Its runs passed for later than the check, on a worker that had missed the order to drop them.
Bases were not affected, since they are in the catalog.

**Fix.** Of a file that has been checked, a worker offers only runs whose job is within 100,000 numbers of the check or of the job that asks. Cold starts
skip up to 10^12 numbers, so a lost history falls that close less than once in a million times. That job numbers do not recur rests on the same chance.

**Test.** `a_reread_retires_the_runs_of_a_lost_history_whose_jobs_had_higher_numbers`, in the worker's `state/tests.rs`.

**Attack.** An independent tester ran 50 jobs with cold starts, restarts of workers, `--reuse none` and a restore in between. Every answer was one machine's.

**Cost.** The pileups of a checked file are made anew if one cold start lies between the check and their job, and another between that and the job that asks.

That a lost history may also take the check itself with it is [another bug](restore-forgets-a-reread.md).
