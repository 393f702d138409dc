# Tracing cut a stream program's calls short

**How it showed.** An independent attempt to break [the tracer](stream-program-refused-a-process-unseen.md) ran programs whose children end
while they wait in a call. A Python program with threads lost part of its writes in five runs of five, and a program of 32 bits wrote 256 KiB of
2 MiB. `sendmsg`, `sendfile`, `recv` with `MSG_WAITALL` and a read of `/dev/urandom` returned half done. All those jobs succeeded. A program that
ignores SIGPIPE, as Python does, spun for ever if its reader left during a write. And no command ran where `ptrace` is forbidden.

**Cause.** An ignored signal wakes a traced thread. The tracer made up for that only when it saw the signal, which another thread may take
first, and only for three calls of 64 bits. Each try to finish a write to a closed pipe brought another ignored signal.

**Fix.** The filter stops every call that a signal can leave half done (`jobs/src/stream/calls.rs`). A write is followed to its end, whoever
takes the signal. For the other calls the tracer blocks the ignored signals, so that they wake nobody. SIGPIPE and SIGXFSZ end a write.
Where `ptrace` is forbidden, a command runs untraced, as it did before there was a tracer.

A seccomp listener was considered again. `WAIT_KILLABLE_RECV` protects a `fork` only once the listener has received it, so a signal before that
still makes it fail with `EINTR`. Tracing only process 1 would see none of its descendants' calls.

**Test.** `no_write_is_cut_short_by_a_signal_that_another_thread_takes`, `the_end_of_a_child_leaves_no_other_call_half_done`,
`a_long_write_still_ends_early_where_it_would_anywhere`, `a_program_of_32_bits_loses_no_output_when_its_children_end` and
`a_program_runs_where_tracing_or_fallocate_is_forbidden`. By hand, Go, Java, Python with threads and processes, samtools, `xargs -P`, `sort --parallel`, awk, and a
pipeline that was stopped and continued 100 times printed the same inside the sandbox as outside.

**Cost.** Each read or write of over 4 KiB waits for the tracer. On an overloaded 32-core machine, 20 million lines through `seq | cat | awk` took
2.9 and 3.2 s, against 2.5 and 2.8 s. A device is the worst case: 2 GB from `/dev/zero` through three pipes took 21 and 23 s, against 1.5 and 1.6 s.

**Waits.** A second reader showed that `epoll_wait` still failed with `EINTR` in a thread that was woken for an ignored signal which another took.
The filter now stops such waits too, and one that ends so is restarted unless a handler runs in its thread. Blocking would not do, since
`epoll_pwait` brings its own mask. Each wait that may sleep costs two stops, which was not timed. The tests are
`no_wait_fails_for_an_ignored_signal_that_another_thread_takes` and `a_handler_still_ends_a_wait_also_if_only_the_wait_lets_it_run`.

**SIGCONT.** A SIGCONT wakes every traced thread, whatever its mask, so it shortened a shielded call although no stop came before it, and `recv` with
`MSG_WAITALL` gave one byte of two. Each thread reports that signal to the tracer, which now finishes its call as it does a write
(`jobs/src/stream/continued.rs`). It does so only where a further call keeps the meaning: not for datagrams, a terminal, or `sendfile` to a pipe. A handler
still ends the call. The test is `a_sigcont_without_a_stop_leaves_no_call_half_done`. It costs a few more stops for each SIGCONT, and nothing without one.
Reading showed one more mistake: a thread that the kernel has just set to make its call again holds the call's number where the result would be, and a
signal at that instant made the tracer take it for a count of bytes. For programs of 64 bits the tracer now checks that the thread is at the end of its
call. No test hits that instant.

Two other designs were weighed and not built. Dropping a needless SIGCONT where it is sent would race with a stop, and could leave a process stopped for
ever. Tracing without `PTRACE_SEIZE` has no such wake-up, but the tracer would have to poll for the end of every stop.

**Left.** Nothing, since [the tracer is gone](tracer-gave-wrong-answers.md). It had still shortened rare calls after a SIGCONT, put off timeouts,
and interrupted sockets that have one. The tests that are named here remain.
