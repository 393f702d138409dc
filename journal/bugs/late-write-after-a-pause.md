# A paused sender made one late write

**How it showed.** A sender was stopped between reading its clock and writing, and a brief partition lost its receiver's reset. It woke
and wrote up to 64 kB beside the slot's next holder. The documents said that this needed both ends to be paused.

**Cause.** No system call writes "unless it is later than".

**Fix.** For as long as a write under a lease takes, a timer is set to signal the writing thread when the lease ends. A thread runs the handler of
a pending signal before its next instruction, and the handler shuts the socket, so the write fails. See `exchange/src/fence.rs`.

**Test.** `a_write_that_is_paused_past_its_deadline_sends_nothing` in `exchange`.

**Attacked.** An independent check stopped a client just before its first write of bulk data, and again before its fortieth. It then restarted the
leader, cut the client off, set a worker's wall clock back by an hour, and woke the client beside another's upload. The meter's peak stayed at the one
slot, and the data was read back.

**Cost.** Two more system calls for each write, and the signal `SIGRTMIN+4`.

**Left.** A virtual machine that is frozen at that instruction must take its timer's interrupt before it goes on. That was not tried.
A process that may make no timer warns, and has only the look at the clock.
