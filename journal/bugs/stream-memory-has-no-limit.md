# A stream program's memory had no limit

**How it showed.** Under a worker with `--memory 64MiB`, a mapper held 512 MiB, and could have taken the machine's.

**Cause.** The executor's limit is lifted for the sandbox. It counts what is reserved, and applies to each process alone. It also makes
`malloc` fail, which a script may ignore.

**Fix.** A thread weighs each sandbox up to 50 times a second, and kills it if it holds more than the worker's `--memory`, or more than
one task's share while the machine is short. Both limits are at least 256 MiB. It counts anonymous and shared pages, swap, page tables,
memfds and System V segments. Before it kills, it weighs again so that a page which several processes share counts once.

**Test.** `a_program_is_held_to_its_workers_memory`, `a_command_that_holds_too_much_memory_fails_although_it_ignores_all_errors` and
`memory_that_is_shared_or_only_reserved_does_not_count_against_a_command`.
`a_program_may_hold_more_than_the_usual_budget_unless_its_machine_is_short_of_memory` shows the worker a `/proc/meminfo` of its own.

**Cost.** At first a program that needed more than `--memory`, which is 1 GiB by default, failed, although the last release ran it. An aligner
or a large sort is such a program. So a command may now hold half of the machine, unless its worker was given less than the default. The limit for
a machine that is short still protects the others. A program that needs over half of the machine needs a larger `--memory`.

**Left.** The kernel tells only a cgroup about shared pages that are in no page table, and about the buffers of sockets and pipes
(`known-issues/stream-memory-that-no-process-maps`). Counting the size of each shared mapping would stop sound programs that only
reserve. Asking for a mapping's real size through `/proc/PID/map_files` was tried, and is refused to all but root. Neither way would stop a program that
means to hide memory, since it can unmap all but one page, or fill sockets. A program that makes itself undumpable hides its memfds from a worker that is not root. A program also grows unseen between two
looks, and while its executor is paused for a small job.

An independent reader found no fault in the weighing, and did not make a machine short either.
A later one found that [neighbours could get a sound command stopped](neighbours-make-stream-tries-fail.md).
