# A task that had never been measured was said to make progress

**How it showed.** `a_reduce_that_computes_is_said_to_make_progress_and_one_that_waits_is_not` in `worker` failed in two of three runs on a busy machine: the reduce that slept was reported.

**Cause.** A task is taken to have advanced when it is first measured, and is reported only once it is 20 s old. A worker measures every 20 s. If its timer
was a few milliseconds late, a task that had begun just after the last tick was old enough at its first measurement.

**Fix.** A task is reported only if it was there at the previous measurement.

**Test.** That test, unchanged.

**Cost.** None.

**Left.** Nothing.
