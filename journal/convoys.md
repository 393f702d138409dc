# Convoys: a hand-over without the leader

**Problem.** `bench thousand` took 1.73 times its bound and `bench exchange` used 0.73 to 0.93 of its slots. [Both had been put down](a-thousand-workers.md)
to the cost of each transfer: seven messages at the leader, and a connection that could not begin until the receiver's port was free. Figures
here are single runs, on a 32-core machine that was busy with other work unless said; [the final ones](earlier-figures.md) are not.

## The design

| | |
|---|---|
| Send from several threads at the leader | Not built. It spends more cores on the same messages, and leaves the wait for the connection. |
| Give a receiver signed orders to show its senders | Not built. It saves one more message, but a grant would become a token that can be replayed. |
| Pool connections | Not built. In an all-to-all a pair meets about once. |
| Send the rows first and counts only at their sites | Not built. It would save most of the bytes, but the last sample's rare alleles need every other sample's depth, so a whole round would follow the last map. And it is transfers that are too many here, not bytes. |
| **Let the receiver pass the slot on** | Built. |

A receiver's next few transfers are staged *and granted* while its port is busy. Each waits for a one-byte *cue*, which the receiver sends when it has the
last byte of the one before. Such a *convoy* counts as one slot until every member has drained, cooled or been skipped. Both ends still hear their own
lease from the leader, so nothing about pauses and elections changes. A follower costs three messages, and none is urgent: the leader may be
150 ms late before a slot notices.

A convoy ends at once if a flow with a better claim could use its slot or its port, so the shares of analysts are as before. It ends after half a
second unless its receiver has more than the average left to receive, which evens out the ends of the receivers with no search for the fullest.

## It gained nothing

Sorting 440 MB on 500 workers, with the 120 slots of 2 Mbit/s and the 7 kB transfers of `thousand`:

| | steady share of the switch's rate | leader's CPU, a transfer |
|---|---|---|
| before | 0.57 to 0.62 | 330 µs |
| convoys | 0.54 to 0.60 | 250 µs |

A receiver's transfers were now 26 ms apart, though only one small packet had to pass between them. A profile of the whole machine showed the kernel's
softirq threads using exactly one core between them. The lab's core is one queue, and whichever processor works it also runs the TCP of every node that it
delivers to, and wakes its process. A transfer of 6 packets of payload took about 21 in all, and woke a process for each that it received. So the leader had never been
the only limit, and it was a wrong guess that removing it would be enough.

## Fewer packets and wake-ups

- The handshake's last acknowledgement goes with the ticket, the ticket's with the cue, and the cue's with the data (`TCP_QUICKACK` off). That also ends the
  acknowledging of every packet with which Linux begins a connection.
- A receiver sleeps until a short transfer is all there (`SO_RCVLOWAT`).
- A beat goes along with another message if it is half due, and is not answered if the leader has just said something else.

With the first two, on 300 workers, the steady share was 0.85 to 0.95, and transfers were 7.9 ms apart, of which the port needs about 5.

**The lab changed too, and we measured that apart.** It can have the kernel hand each node's packets to any processor. That is closer to real machines, which each have their own, but it is
not free:

| | on the core's processor | spread |
|---|---|---|
| the sort above, 300 workers, 14 cores: steady share | 0.85 to 0.95 | 0.93 to 0.98 |
| `thousand`, 30 cores, ÷ bound | 1.13 | 1.07 |
| `exchange` with 283 workers, on two virtual machines of 8 cores: slot use | 0.982, 0.983 | 0.978, 0.982 |
| `nightly --tls` on 6 cores, ÷ bound | 1.10 | 1.21 |

`244dd9e` always spread. Now the lab does so only with 24 processors or more. The two runs of `thousand` also have [hot sites shared out](hot-sites.md), which it needed as much, and ran
with a raised priority over the machine's other work.

## Do convoys still earn their place?

`exchange` with 283 workers and 34 slots, in turn on each of the same two machines:

| | slot use | leader's CPU, s |
|---|---|---|
| before (`fa4a8ba`) | 0.884, 0.961 | 24.7, 24.4 |
| fewer packets, no followers | 0.977, 0.973 | 26.0, 22.4 |
| up to three followers | 0.978, 0.982 | 16.2, 15.8 |
| up to six (chosen) | 0.978, 0.982 | 19.0, 15.8 |

At 1,400 transfers a second they save a third of the leader and hardly any time. At the 5,300 of `thousand` the leader could not keep up without them: at 330 µs each it would need
1.7 cores. Six are allowed because there, with three, a quarter of the gaps between a receiver's transfers were over 35 ms; other things changed between those two runs, so that is a
judgement and not a measurement. With them the planner allows 5,500 transfers a second, and so about a third more reducers than slots.

Giving the mappers the lowest priority instead of a slightly lower one kept the shuffle up on 6 cores, but ended the mapping 4 s later, and was dropped.

## What the fault stories found

- **A follower whose sender was cut off stalled its convoy** for a lease and a margin, and those behind it cooled with their senders' ports. The story of the worker that nobody can reach lost more than its five seconds. We
  first marked such senders as unfit to follow, then had the receiver step over a follower that had not connected (5.2 s). Simpler and better: a receiver *skips* any follower that it has not cued within
  0.4 s. It vouches for that as it does for a last byte, so nothing cools (4.2 s). [Later](separate-machines.md#a-slot-that-waited-for-nothing), those behind it were skipped with it.
- **A transfer that had failed before led each new convoy,** and stranded the same followers three times. It now goes alone.
- **A job's last 6 kB waited two seconds** behind other jobs' copies, which kept taking one of its two ports. That failed the story of fair shares on 5 seeds of 600, and on 1 without convoys. Copies now spare the ports of an earlier flow
  that is nearly done: none of 600.
- Not answering a flood of beats broke a test that relies on the answers to fill a session. The leader was changed, not the test: an answer to a beat does not count as having spoken.

**What it costs.** A follower keeps its sender's port idle for up to 150 ms, so nothing follows a long transfer. With TLS the handshakes of followers share the core with 48 full-rate transfers: in one run of `exchange --tls` 2% of the bytes were
resent, against 0.5% in plain text, and the steady share was 0.89, of which the handshakes themselves explain most.
