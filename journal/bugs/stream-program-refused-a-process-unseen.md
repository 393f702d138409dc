# A stream program was refused a process unseen

**How it showed.** A script that ignores a failed `fork` gave a short answer with status 0. It could meet its own limit
[between two counts](stream-limits-gave-short-answers.md), or the worker's if five commands burst together.

**Cause.** The kernel tells only the caller that it has refused a process, and without a cgroup it keeps no record.

**Fix.** A thread traces each sandbox, and a seccomp filter stops only the calls that start a process or a thread. Before the call the
tracer counts, and kills a command that has its share. So the commands together stay within half of the worker's limit. After the call
it reads the result, and kills a command that was refused for any reason. The verdict fails the try, whatever the command's status.
A command also fails if one of its processes dies of SIGKILL after the kernel has killed for lack of memory; no test provokes that.

Two other designs were rejected on paper. With a seccomp listener, a signal makes `fork` fail with `EINTR`, which is the same bug.
Bounding the peak by the process ids used between two counts fails sound scripts whenever the counting is late.

Tracing has a trap of its own. A signal that is ignored, such as the end of a child, wakes a traced process. In a test, a write of 1 MiB
to a pipe then returned after 128 KiB, and `python3 -u` does not write the rest. So the tracer finishes such a write, and restarts a call
that failed with `EINTR` (`jobs/src/stream/interrupted.rs`).

**Test.** `a_process_that_the_kernel_refuses_for_any_reason_fails_the_program`,
`a_command_is_stopped_at_its_share_of_processes_however_briefly_it_passes_it`, `a_process_cannot_leave_the_count` and
`the_end_of_a_child_cuts_no_call_of_its_parent_short`.

**Cost.** Each command takes two more threads, and each process that it starts waits a few times for the tracer. On an overloaded
32-core machine, two runs of a mapper that starts 2,000 processes took 5.2 and 8.4 s, against 5.7 and 5.3 s. Sorting 8 million lines
through `cat` took 2.0 and 2.1 s, against 1.6 and 1.9 s. A command cannot trace its own processes.

**Left.** The tracer knew only x86-64, and could not trace under a debugger or where `ptrace` is forbidden. An independent attempt to break it found
[three ways to lose data, a hang and a needless refusal](tracing-cut-calls-short.md). It has since been
[replaced](tracer-gave-wrong-answers.md), and so have the first three of these tests.
