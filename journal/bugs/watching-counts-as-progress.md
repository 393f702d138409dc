# A `stream` reducer that hung was said to make progress

**How it showed.** With real processes, the first try of a reducer slept. After 280 s it had not been tried on either of two idle workers.

**Cause.** Progress is a hundredth of a core in a task's executor and its programs. The thread that weighs a program's memory fifty times a second
took 1.1 % of a core by itself. Only `--hang-timeout` would have ended the wait.

**Fix.** The time of that thread is not counted.

**Test.** `the_time_of_a_thread_or_a_child_that_only_watches_is_not_counted` in `worker`.

**Cost.** None.
