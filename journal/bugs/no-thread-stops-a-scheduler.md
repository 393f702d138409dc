# A machine that could start no thread stopped its scheduler

**How it showed.** A running scheduler was allowed no further process or thread, as when another program has filled the table. At the next change its Raft task panicked,
and the process lived on without ever leading again. A worker in that state failed every adoption, and would panic when a scheduler's credential was revoked.

**Cause.** [The fix for workers](stream-fills-the-process-table.md) kept threads in hand only there. The list of revocations was written by a call that panics without a
thread, and a listing gave up at once.

**Fix.** Each of a scheduler's runtimes keeps a thread for blocking work. The revocations are written in place if need be, and a listing tries again until it has a thread.

**Test.** `nodes_outlast_a_time_in_which_their_machines_can_start_no_thread`.

**Cost.** Up to four idle threads in each scheduler, and any more that a burst of work has started.
