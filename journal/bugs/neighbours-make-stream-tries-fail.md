# One analyst's stream commands could make another's fail

**How it showed.** Workers of 30 threads ran in cgroups of 4,915 processes, which is systemd's default where `pid_max` is 32,768. One job's commands all began
to start threads without end at the same instant. Each was stopped, but by then one cgroup had refused 3,893 threads. The workers lived on. Beside such a job, under
`ulimit -u 6000`, a sound job of 12 s took 45 s.

**Cause.** [Without the tracer](tracer-gave-wrong-answers.md) a command can pass its share for some milliseconds, and many together can meet the worker's limit.
A sound command that then failed lost a try. Likewise two commands of half the memory each made the machine short, and then a sound one of a few hundred megabytes
was stopped and lost a try. And half of the machine could be more than the worker's whole cgroup may have.

**Fix.** A failure while processes were short costs no try. On a machine that is short, a command may keep one task's share of half of the memory.
A cgroup's limit counts as the machine's memory.

**Test.** `a_command_that_fails_while_others_take_all_processes_loses_no_try` and `a_program_may_hold_more_than_the_usual_budget_unless_its_machine_is_short_of_memory`.

**Cost.** A broken command is tried more often on a worker that is short of processes.

**Left.** The sound tries are still made again, since the kernel does not say whom it refused (`known-issues/neighbours-refusal-repeats-stream-tries`).
Limits that add up to less than the worker's would leave each command some 50 processes between two counts, so that sound ones would put themselves in doubt.
Sparing a command that took no process id meanwhile would rest on the order of two steps inside the kernel, with no bound on the time between them. That was not built.
A cgroup for each command would end this, but needs delegation.

**An attempt.** Limits that add up were built later. Each command got a quarter of an equal part of the worker's limit as its share, and as much again to spare, so that the kernel's
limits for all commands came to three quarters of the worker's. Under a limit of 4,915 on 32 cores, at a load of about 55, Java, `xargs -P16` and a loop of 2,000 processes still ran.
But Python's default `multiprocessing.Pool()` was stopped in three jobs of three for having over 36 processes and threads, and in none of three without the change. That refuses
ordinary programs every day to spare a delay under attack, so it was dropped. It would not have helped against a refusal that anything else in the cgroup causes. The rule that repeats
the tries is kept, since without it those tries can give a short answer.
