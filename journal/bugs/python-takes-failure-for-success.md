# The Python client took failures for successes in a process that ignores SIGCHLD

**How it showed.** An independent tester of the clients found it. In such a process, `put` returned a data set's name although the cluster was down or the name was taken, and `wait`
raised nothing for a job that had failed.

**Cause.** The client judged a command by its exit status alone. The kernel keeps none for a parent that ignores SIGCHLD, and Python then reports 0.

**Fix.** A command has failed too if its answer has `error_kind`, as that of every failure has. One that is killed before it answers was an error already.

**Test.** `test_failures_are_raised_in_a_process_that_ignores_its_children` in `python/tests`.

**Attack.** Another independent tester made 18 calls, some of which fail, and had the same results with SIGCHLD ignored as without.

**Cost.** None.
