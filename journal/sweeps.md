# Sweeps: a slot for a receiver and hundreds of senders

**Problem.** The leader prepared and granted every transfer, at up to seven messages each, and could arrange about 5,500 a second. A wave fills the switch only with
a reducer for each slot, which on 1,000 workers is 120,000 transfers a stage. So the planner gave waves 6 to 15 reducers, and `thousand-16` committed 15 s after its maps ended.
Transfers caused 78% of its 3.7 million messages. Half of its seeds chose one stage instead, whose estimate left out the leader's time, and never ended.

**Roofline.** The bytes of one of its 16 waves need 0.15 s of the switch in the second stage. With a round trip for each transfer they need 0.35 s, and one grant at a time made that 22 s.

All figures here are single runs. The simulations are `--charged`, on a host with a load of 70 to 300.

## The design

| | |
|---|---|
| Keep the leader's matching of ports, and put several transfers into one message | Not built. A receiver can reserve only a few senders' ports ahead, so a message would still be due every millisecond for each slot. |
| Senders call their reducers, and a receiver with callers asks for a slot | Not built. A sender cannot know which receiver has a slot, so it either waits for the wrong one or is called by all at once. Its lease would also rest on a time that the receiver passes on. |
| **The receiver gets a slot with a list of senders, and calls them** | Built. |

A sweep has up to 256 turns or 150 ms of bytes, and is never renewed. The receiver asks eight senders ahead, and clears whichever is ready. A sender is ready when it has its own port to
itself, so that the leader need not know when a turn takes place. The leader signs each ask, with the lease's end on the *sender's* clock. So both ends are fenced as they were before,
and a new leader waits no longer. [Convoys](convoys.md) turned signed orders down because they could be replayed; these last for one lease, and a sender takes each once.

At first the signature was also the key to a new connection, so the ask had to cross in the clear, with the ids and sizes of segments. A review found that weaker than the old orders over TLS. The key now follows
from the transfer's id alone, and the signed ask is the encrypted payload of the handshake. That costs 34 bytes on a new connection and 32 in the leader's order for each turn, and no packet. The figures below are from before.

A sweep diagnoses nothing. A batch that fails in one, or whose sender or order is late twice, gets a transfer of its own, and with it all the old rules for slow disks and cut links.
Without a report, the leader holds the slot as if any listed sender were still sending.

## What each change gained

Until the commit, over Tm, with the leader's messages:

| | `customer-64` | `customer-16` | `thousand-16`, seed 3 |
|---|---|---|---|
| before | 1.099, 0.96 million | 1.195, 1.70 million | 1.308, 3.47 million |
| sweeps, with the old plans | 1.104, 0.32 million | | |
| and plans that count on 100,000 transfers a second | 1.080, 0.68 million | 1.132, 1.05 million | |
| and on 0.3 or 0.4 ms for a transfer, not 1 ms (not kept) | | 1.129 to 1.142 | 1.183, 1.25 million |

Seed 1 of `thousand-16`, which used to choose one stage, committed at 1.170 with the plans that were kept. So sweeps alone save the leader two thirds of its messages and no time. The time comes from the
reducers that they make affordable: `thousand-16` has 2.0 million transfers where it had 0.48 million.

With parts delivered while the job runs as well, the nights were delivered at 1.161, 1.169 and 1.288 (seed 1), and `customer-16-gigabit` at 2.07. The maps of `customer-16` and `thousand-16` alone end at 1.11 and 1.12,
since the stages' maps take their threads. `congested` stayed at 1.05 and `congested-400` at 1.26, since neither sweeps much.

**Where the switch is the limit, sweeps lose.** We first swept from 2,000 transfers a second on. `congested-400` then took 1.33 to 1.34, against 1.28 without, and `congested` 1.06 to 1.10 against
1.05 to 1.07, though the former's leader took a third less CPU. A turn has one more packet, a slot waits for its last senders, and the leader's matching never does. So a job sweeps only if the switch could carry over
8,000 of its transfers a second, and it has a backlog of 1,000 pairs or has long been busy. A threshold on the rate alone would not do, since a slow leader never reaches it.
That is also why chains and the queues for pairs of ports remain: they serve those jobs, all small ones, and every broadcast.

**The planner counts delivery,** as three times a wave's parts through its reducers' ports. With the lab's ports of 0.6 Mbit/s that gave `congested-400` half as many transfers again for no gain, so a
link to storage is taken to have at least 1 Gbit/s. It takes the waves of `customer-16-gigabit` to 20 reducers. Before parts were delivered during the job, that gained nothing: 2.195 against 2.203.

## Broadcasts go first

A broadcast takes a dozen rounds, and each waited for its sender's turn among the shuffle's. It now gets the next slot for which its ports are free. With seeds 1 to 3, `lab-congested-400` was delivered after
63.9, 64.6 and 64.3 s, against 63.0, 67.5 and 65.4 s, and `lab-congested` gained 0.04 to 0.24 s. Other changes lay between those builds, and the gain is within the spread of the seeds.

## A new leader

The leader still knows every segment. After a failover it queued all that had yet to cross in one tick, which took 10 s with four million. And it kept each partition's segments sorted, so that each joining worker
moved half of them. Now a step queues 25,000, and segments that come out of order are sorted when they are next searched.

A sort on 400 real workers with 1,600 partitions, whose leader was killed, ran once with each build on the overloaded host. The new build was not optimized.

| | the shuffle ended, s | the job, s | the leader's CPU, s | peak of 48 slots |
|---|---|---|---|---|
| before | 91 | 106 | 16.1 | 48 |
| with sweeps and short steps | 63 | 78 | 11.0 | 48 |

## Tests

The randomized variation `sweeps` pauses, cuts off or kills a sender, a receiver or both just as a turn is cleared, sometimes with the leader, on mixed ports and uplinks and with drifting clocks. Its first 5,000 seeds passed.
The meter knows the sweep's signals by their sizes and places, and counts each turn as a transfer.
With the mutation `two-senders-in-a-sweep`, in which a sender does not wait to be cleared, it saw 11 transfers in 2 slots.

On real processes, `a_mapper_that_dies_when_sweeps_have_taken_half_of_its_partitions_is_counted_once` kills a mapper whose output differs from try to try.

## Not built: a leader that knows no segments

It still keeps a list of each partition's segments and a queue for each pair of ports. Totals for each map output and wave would replace them only if every transfer were a sweep whose receiver names what it lacks.
But the leader signs each ask with its segments, a batch that fails in a sweep needs a transfer of its own to be diagnosed, and jobs that are bound by the switch are faster without sweeps. So the lists would have stayed beside the new design, and nothing could have been deleted.
They are not what the measured nights wait for: `thousand-16` commits 5.7 s after its maps, and is [delivered 8.4 s after that](writing-ahead.md#the-last-check).

`wide-failover` has run once at its full size, on 32 cores. The job survived the leader's death and had reduced all 4,000 partitions after 116 s. But the meter missed 618,685 packets, so the run gave no figures.
The meter's thread now has the highest priority, and a large lab gets a ring eight times as long. The benchmark has not been run since.
