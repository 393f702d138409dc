# A stream program filled the table of processes

**How it showed.** A mapper took all the processes that the worker's user may have. Both workers panicked when they next needed a
thread.

**Cause.** The sandbox had no limit, and tokio panics if it has no thread for blocking work and cannot start one.

**Fix.** A command may have an equal share, for each core, of half of the least of the user's, the cgroup's and the kernel's
limits, and at least eight. The processes are counted, and Linux 5.14 and later also enforce a
[higher limit](stream-limits-gave-short-answers.md) within the sandbox, except on root. A worker starts four threads for its disk at once and keeps all that it starts, so work waits instead.

**Test.** `a_program_gets_only_a_share_of_the_processes`.
