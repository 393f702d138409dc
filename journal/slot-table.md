# The slot table

The switch carries only so many transfers at full rate, and each such place is a *slot*. The leader's slot table decides which
transfer has which slot, and when. It tells the two ends by a *grant*, which holds for a short time, its *lease*, unless it is renewed.

**Problem.** A transfer may last only 15 ms, so passing a slot to the next must take well under one. Yet two transfers must never share a
slot, though any node may be paused at any instruction, and the leader may be replaced.

**Connect first, grant later.** A transfer is prepared before it has a slot: both ends are told, they connect, and the sender reads its
first buffer. Passing a slot on then takes one message to the leader and one back. An end that is dead or cut off never gets as far as a
slot. Only a third more transfers are prepared than there are slots, since each ties up two ports that a busy reducer may need.

**One connection for each transfer.** At first we kept no connection for later use. The lab's meter counts a connection that pauses for
under ten packets as one transfer, so reuse could show an overlap that never happened. Also, when every worker sends once to every other, no
pair meets twice. [That changed later.](kept-connections.md)

**No tokens.** Each end hears its grant from the leader over its own session, so there is nothing to forge or replay.

**A lease ends by the node's own clock.** "You have 1.25 s from now" is unsafe, because that message may lie in a paused process's buffer for a
minute. But each heartbeat tells the leader a reading of the node's clock that is certainly past, so it sends a deadline on that clock.

**A lease counts from the leader's last confirmation, and not from the grant.** It ends 1.25 s after a majority of the schedulers last
confirmed the leader. So a new leader needs nobody's report. After its election it waits for one lease and a margin, about 2.2 s, and then
all slots are free. Asking the workers would be quicker when all answer. But one paused worker would bring back the full wait, and it
would be a second mechanism to get right.

**Only the receiver's last byte frees a slot early.** After an error, an abort or a death, a kernel may still be sending. So the slot stays empty
until its lease and the margin are over. Each failure thus costs one slot for two seconds.

**A slow transfer gives up its slot** if it runs below an eighth of the port's rate while another is waiting. On its next try the limit is a
thirty-second. After three tries the two workers are taken to be cut off from each other, and the job picks another reducer or another holder.

We reasoned these choices out, and did not measure them against others. What was measured is in [leases at the ends](leases-at-the-ends.md) and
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
