# Grants and leases at the two ends

**The problem.** The leader [lends each slot for a short time](slot-table.md), but the switch sees only packets. A process can be paused at any instruction,
and its kernel sends on without it. So "the lease is over" has to be made true at the socket.

**The choice.**

- The socket type has no read or write that does not take a `Grant`, and only the leader's order makes one. Each end
  hears its grant itself, so the data port has no token to forge.
- The clock is read after the bytes are encrypted, directly before each system call. The first design read it before, which would
  have put the encryption of 64 kB between the check and the write.
- Every connection is set to be reset when it is closed (`SO_LINGER` 0). Success, an abort, a lease that runs out and `kill -9` all end in
  one reset, which discards what the kernel holds and leaves nothing in `TIME_WAIT`.
- The sender cannot tell that reset from a failure, and does not try: only the receiver reports success.

**A wrong guess.** The margin after a lease allows for a certain number of bytes in the sender's kernel, which we call the *limit*.
Linux doubles the size that a program asks for with `SO_SNDBUF`, so we asked for half of the limit, and thought that enough. This is what the kernel
held for a stalled transfer on loopback, by `/proc/net/tcp`:

| limit | 16,384 | 32,768 | 65,536 | 131,072 | 262,144 | 1,048,576 |
|---|---|---|---|---|---|---|
| bytes held | 65,483 | 65,483 | 65,483 | 131,125 | 262,197 | 1,068,543 |

Linux looks at the buffer only when it starts a piece, and grows a piece to 64 kB. On a port of 3.3 Mbit/s that is
160 ms of sending that the margin did not allow for. Now the buffer leaves room for one piece, and under a small limit
writes are cut to a quarter of it, in whole packets, and marked `MSG_EOR` so that they are not joined. A test reads the
queue and holds it to the limit.

**That was not enough under a large limit,** where writes were still joined. On a very busy machine the test once found 262,432 bytes
within a limit of 262,144. A small program with the same options and an uneven reader passed the limit in about one write of 150, and reached 324,073.
Our reading is that Linux can send the front of the last piece, and then fill the rest up again without a look at the buffer. So now every
write is marked, and a piece that was taken in part is finished before the next begins. Each piece then starts with a look at the buffer.
The same program, changed in that way, never passed the limit. In the crate itself it takes an uneven reader, as in `nor_does_it_hold_more_for_an_uneven_reader`.

**On the wire.** 274 kB went under a limit of 16 kB through a link of 5 Mbit/s, in packets of 1,500 bytes. 189 of 192 packets with
payload were full (189 of 194 with TLS), the longest gap was 3.1 ms where a packet takes 2.4, the last packet was the
receiver's reset, and no socket was left.

**The tests notice a missing guard.** We took three out in turn:

| taken out | caught by |
|---|---|
| the clock before each call | `a_grant_that_comes_too_late_...`, `a_sender_that_is_paused_past_its_lease_...` |
| the reset | `bytes_in_the_senders_kernel_die_with_the_lease` |
| the secret by which a caller shows that it is the other end | `a_ticket_must_be_right_and_works_once` |

**What is left.** If either end runs, it resets the connection when the lease ends. If both are paused:

- The sender's kernel sends what it holds, at most the limit. `TCP_USER_TIMEOUT` ends that only when nothing is
  acknowledged, so a link that is very lossy, but not dead, could draw it out beyond the margin.
- A sender that was paused in the few instructions between the clock and the system call makes one late write of at
  most 64 kB, and then resets. No system call writes "unless it is later than". A timer whose signal handler shuts the
  socket would close this for `SIGSTOP`, but not surely for a frozen virtual machine, and would put a signal handler in
  a library. It was not built then.

Both were taken up later: [the late write](bugs/late-write-after-a-pause.md) and [the slow link](bugs/both-ends-paused-on-a-slow-link.md).

**The order of bad news.** At first an end whose disk failed reset the connection and then reported. But the other
end's `Broken` could then reach the leader first, which would retry and in the end blame the network. It now reports, and
stays on the line, under its lease, until it is aborted.

**A slow disk looked like a dead link.** A sender read 256 kB before it connected, and the leader waits 1.5 s, so [nothing could be sent](independent-check.md) from a disk
of under 170 kB/s. A longer timeout would have slowed the finding of real faults, and smaller chunks would have cost every fast disk a thread for more of its transfers;
neither was built. A chunk is now read in steps of 32 kB, and what is there after 100 ms goes ahead. With every disk at 100 kB/s, a job that used to wait for ever commits in 31 s.
That only moves the limit, to 32 kB in 1.5 s, and what the smaller reads cost at 10 Gbit/s was not measured.
