# The slot table

**Problem.** A transfer may last 15 ms, so a hand-over must take well under one; yet two transfers must never share a slot, though
any node may be paused at any instruction, and the leader replaced.

**Connect first, grant later.** A transfer is *staged* (both ends are told, they connect, the sender reads its first buffer) while
it holds its two ports but no slot. A hand-over is then one message up and one down. A third more transfers than slots are staged:
a staged transfer ties up ports that a busy reducer needs. An end that is dead or cut off never gets as far as a slot.

**One connection a transfer.** We did not pool them. The meter counts a connection that pauses for under ten packets as one
transfer, so reuse could show an overlap that never happened; and in an all-to-all no pair meets twice.

**No tokens.** Each end hears its grant from the leader over its own session, so there is nothing to forge or replay.

**Leases on the node's clock.** "You have 1.25 s from now" is unsafe: the message may lie in a paused process's buffer for a minute.
The leader knows a reading of the node's clock that is certainly past (its last beat) and sends a deadline on that clock.

**Leases from the quorum, not from the grant.** Each ends 1.25 s after a quorum last confirmed the leader. A successor then needs
nobody's report: it waits out one lease and one margin after its election, about 2.2 s. Asking the workers would be quicker when all
answer, but one paused worker brings back the full wait, and it would be a second mechanism to get right.

**Only the receiver's last byte frees a slot early.** After an error, an abort or a death, the slot cools until its lease and margin
are over, since a kernel may still be sending. That costs one slot for two seconds a failure.

**A slow transfer yields** below an eighth of the port's rate, if another is waiting; on its next try below a thirty-second. After three
tries the pair is taken to be cut off, and the job moves the partition or picks another holder.

These were argued, not raced against alternatives. What was measured is in [leases at the ends](leases-at-the-ends.md) and
[which transfer next](reducers-and-installments.md).

**A job's last copies keep their ports.** In 2 of 4,000 simulated runs, an analyst with half of the switch finished after
another who had three times the work. The trace showed why: her last copy of output needed two ports at one moment, and the
other's copies took them in turn for two seconds. Later copies already left alone the ports of an earlier job's last segments.
Now they also leave those of its last copies. The table gives her smallest lead in 8,000 runs, whose last job ended after a mean of
11.37 to 11.38 s in every case.

| ports are kept when so many copies wait | never (4,000 runs) | 1 | 2 | 3 | any number |
|---|---|---|---|---|---|
| smallest lead, s | −0.40 | 0.24 | 0.24 | 0.72 | 0.75 |

We chose three. With no limit, many copies that wait for one slow port would keep all of their senders from other jobs.
