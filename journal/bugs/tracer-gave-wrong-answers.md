# The tracer of stream programs gave wrong answers of its own

**How it showed.** [The tracer](stream-program-refused-a-process-unseen.md) was there to see a refused `fork`. After [many repairs](tracing-cut-calls-short.md)
it still shortened a `recvmsg` after a SIGCONT, kept `epoll_wait` from timing out, and made a socket with a timeout fail with `EINTR`. Where it could not
trace, a refusal went unseen. All those jobs succeeded.

**Cause.** A traced thread is woken by signals that would otherwise be dropped. Each kind of call needed a repair of its own.

**Fix.** The tracer is deleted, and nothing touches a command's calls. Sluice now proves that no process was refused, and makes a try again if it cannot.
On a cluster such a try does not count against the task, and `--input-timeout` bounds the repeats. There are three kinds of limit:

- *The sandbox's own* lies well above the command's share. Each process takes the next id of the sandbox, so there have never been more than were last
  counted plus the ids taken since. Process 1 keeps that bound (`jobs/src/stream/init.bash`), and goes on while its executor is paused.
- *A cgroup's* has a counter of refusals, which anyone may read. So has its killing for lack of memory. Both are compared before and after (`machine.rs`).
- *The user's and the kernel's* have no counter. They cannot have been met while the whole machine has started fewer processes than there was room for.
  A first version only looked whether the user was near the limit. Ten commands that burst together then gave 13 short answers in 100.

**Test.** `refused_calls.rs` has a scene for each: `a_try_that_meets_its_own_limit_between_two_counts_is_made_again`,
`a_try_is_made_again_if_its_cgroup_has_refused_a_process_or_lost_one_for_lack_of_memory`, in which files stand for the kernel's counters,
`a_try_is_made_again_if_others_took_all_of_its_users_processes_however_briefly` and `commands_that_burst_together_give_no_short_answer`. Those that need
a user of their own run only under root. The tracer's own faults are `ignored_signals_do_not_put_off_a_timeout`,
`a_sigcont_does_not_shorten_a_receive_that_has_room_for_descriptors` and `an_ignored_signal_does_not_interrupt_a_socket_that_has_a_timeout`.
With the tracer put back, the last two failed, and the first had not ended after four minutes, although its wait is for one second.

Three tests described the tracer and not the promise, and were replaced. One had a program lower its own limit, to stand for a full machine. That program
prints the same in a pipeline, and the new test really fills the user's limit. One wanted a command stopped however briefly it passed its share. It may now
finish, with all of its processes. One wanted a process refused that cannot be traced. It is now counted like any other.

**Cost.** Each command has two more processes, and process 1 takes about 1% of a core. A sound try can be made again: after a kill for lack of memory
anywhere in its worker's cgroup, or if the machine starts processes faster than the looks allow for. On a 32-core machine at a load of 100, four commands
at once failed in that way under `ulimit -u 100`, and ran under 1,000 and 4,096. Under such limits, one analyst who starts threads without end can
delay the others' commands. In single runs on that machine, 2 GB through three pipes took 2.3 s, where the tracer had not finished in 40 s, and starting
100,000 threads in turn took 9 s against 20 s.

**Left.** A worker in a container sees neither its user's processes outside nor the cgroups above its own, so it cannot watch those limits. No test in the suites uses a
real cgroup, or a bash older than 5.2.

**An independent attempt to break the fix** signalled and killed process 1 and its children, left orphans, and started threads in turn under `ulimit -u 4096` at a load
of 100. It got no short answer and no needless failure. It found the three replaced tests sound. With the workers in real cgroups of 4,915 processes, it found that
[neighbours' fork bombs harm sound commands](neighbours-make-stream-tries-fail.md). It also found [files that reach the sandbox](stream-program-inherits-open-files.md).
