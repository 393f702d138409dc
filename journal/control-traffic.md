# What a small transfer costs

**The problem.** `congested-400` made about 75,000 transfers of 500 bytes, and 67 MB of control traffic: more than it shuffled.
The leader's one thread also did TLS and the system calls of every session.

## Where the bytes and the time went

We recorded every message of the leader in `congested-400 --size 3GB --stages 2`, which made 55,000 transfers and 48.7 MB of control traffic.

| | messages | MB |
|---|---|---|
| `Prepare` and `Grant` | 222,000 | 11.3 |
| `Ready`, `Drained` and `Stored` | 113,000 | 1.4 |
| maps, flushes, stage tasks and reduces, with their reports | 28,000 | 7.7 |
| heartbeats and their answers | 82,000 | 0.8 |
| Raft, adoption and the rest | | 3.3 |
| **headers of IP, TCP and TLS, and bare acknowledgements** | | **24.2** |

So half is the number of packets: each costs 74 bytes, and 52 more if nothing goes back with its acknowledgement. By that
arithmetic heartbeats cost about 10 MB. In a plan of one stage, three transfers in five were not chained, and each of those took three more packets.
A profile of the leader showed 43% of its time in the kernel, and no function of the planner over 2%.

## What was built

- **A worker's session is one zstd stream.** Replaying the record gave 21.9 MB plain, 14.6 with zstd and a window of 32 kB, and 13.4 with
  deflate, whose state is larger. Shrinking each message by hand would have left about 17, and would have had to be kept up. Tickets are 3.5 MB of the rest.
- **Sessions have threads of their own,** if there are cores for them, and the leader hands each all its messages of one round together.
- **A short transfer that finds an idle slot is granted with its order,** and waits for a clear-to-send like any chained one. That saves `Ready`, a round trip and three packets.
  The first version did so for any pair. A test then showed that a pair with no route held its ports for a grace period of two seconds, and not for a quarter of one. Now both ports'
  last transfers must have got through.
- **A receiver reports a well-supplied chain in batches.** When round trips are long, few transfers wait in the chain, and so nothing is held back.
- **Lone control packets are resent at even intervals** (`TCP_THIN_LINEAR_TIMEOUTS`), since four doubled timeouts outlast a session. With a fifth of
  their packets lost for a minute, 20 idle workers lost five sessions before and none after, in one run each. A healthy worker was dropped in none of our runs with control through the switch, before or after.

## What it gained

One run each, alternating, on a quiet 32-core machine, with every answer right and every peak within the slots:

| before → after | seconds to the commit | control, MB | for each transfer, bytes | leader's CPU, s |
|---|---|---|---|---|
| `congested-400` | 69.8 → 70.4 | 66.8 → 55.2 | 920 → 713 | 18.5 → 30.7 |
| `congested` at half scale, control through the switch | 26.0 → 26.1 | 6.6 → 5.2 | 1,184 → 918 | 2.3 → 3.7 |
| `exchange`, 200 workers (slot use 0.989 → 0.988) | 88.1 → 89.2 | 30.5 → 27.5 | 764 → 688 | 12.0 → 19.5 |

**No job got faster, and the target of 35 MB is missed.** It was a wrong guess that these slots waited for the leader: at 0.6 Mbit/s a transfer of 500 bytes needs
8 ms of its port. What did change is the room on the leader's own thread. For 40,000 tiny transfers it used 1.1 to 1.3 s in place of 3.6 to 3.8, on a busy machine.
The process as a whole used half as much CPU again, and 0.2 MB more memory for each worker.

A quarter of that CPU was zstd, and the rest was the waking of threads: there were five times as many context switches. These figures are from `exchange` with 130 workers and
transfers of 500 bytes. All five builds ran at the same time on a busy machine, twice, and their shuffles all took 10.2 to 11.2 s.

| sessions run on | leader's CPU, s |
|---|---|
| the leader's thread, not compressed (before) | 2.9, 3.0 |
| the leader's thread (chosen for one or two cores) | 3.2, 3.4 |
| one other thread (for three cores) | 3.8, 4.0 |
| two threads, each with its own sessions (for more) | 4.1, 4.2 |
| a pool of three (as in the table above) | 4.3, 4.3 |

One other thread is about as busy as the leader's used to be, so it takes two to gain room.

`failover` is no slower. With 60 workers and three seeds, each run beside the old build on a busy machine, the slots were full again after 3.65 to 3.68 s, against 3.69 to 3.85.

**Compression can leak.** Whoever can put text into a stream and see the sizes of its packets can test guesses at the rest. Tickets are random and used once. A delivery's
orders hold secrets that last, so each is compressed by itself.

## Not built

| | |
|---|---|
| Receivers fetch, and bring the sender an order that the leader has signed | The sender would hear nothing from the leader, which saves about 190 bytes a transfer: the largest gain left. It turns round who calls whom, and changes the fencing and the meter. |
| Several tiny transfers reserve one sender's port | Chains could be longer than six, and their batches larger. But two transfers could then cross one port at once, which the simulator checks against. |
| A heartbeat every second | It saves about 5 MB, but a pause of 2 s would end a session, where it now takes 2.5. |
| A broadcast that sends to three workers in a round | By arithmetic it saves six round trips in 27, for 200 workers. |

A slot cannot carry more than one transfer in a round trip, since the next may start only when the last byte is known to have come. Beyond that, only fewer transfers help.

## The account again, with samples of reads

At 33f73e0a `congested-400` had 176 MB of control traffic and 38 s of its leader's CPU, against targets of 40 and 12. We logged every message of `congested-400 --workers 48`, which has 239 files, 1,064 map outputs and 2,550 transfers.
The sizes are before a session's compression, and with the [packed samples](first-count.md#fewer-bytes-through-the-ledgers-ports).

| | Messages | MB |
|---|---|---|
| Samples of reads | 1,400 | 7.1 |
| Checkpoints, which go to two followers uncompressed | 10 | 1.5 |
| Flushes and their reports | 2,100 | 1.1 |
| Maps and their reports | 4,500 | 1.0 |
| Transfers | 17,200 | 0.7 |
| Stage tasks and reduces, with their reports | 2,400 | 0.4 |
| Heartbeats | 5,800 | 0.04 |
| All others, among them the plan, the program and the client's | 2,400 | 0.5 |
| Packets' headers and Raft's own messages, less what compression saves, by the difference | | 3.2 |

**Packing took the whole from 17.4 and 18.0 MB to 15.5 and 16.0,** in two runs each. Nothing else was changed, and the time stayed at 54 s. No program, plan or list is sent twice to one worker, but for the samples' names in each reduce, which are 0.4% of the bytes.

A file's samples take 30 kB, where one whole has 12.7. Most files have two mappers, and neither knows how many reads the other has, so each must send a whole one. Only files of under 16 MiB are like that.
Even one for each of the full benchmark's 2,000 files would be 25 MB, and [its transfers](#what-it-gained) take about 50. **So 40 MB is out of reach while the leader compares the reads and grants each transfer.**

| Not built | What it would save, by arithmetic |
|---|---|
| Send a sketch only for a sample that has several files | Under a tenth. A file that turns up late would need a second request, and its recovery. |
| Tell a mapper the limits of what the leader already has | About 5% |
| Compress the checkpoints | About 3% |

**The leader's CPU has no hot spot.** In a profile of the three schedulers at 33f73e0a, no function of ours had over 1.1%. The kernel had 21%, the runtime 17%, the state machine 12%, zstd and TLS 9%, allocating and copying 9%, Raft 6%, and the comparison of reads 2%.
Only fewer messages would help, and nothing was gained.

**The adoption is at its roofline.** It took 70.3 s, and the worker that needs longest takes 69.4 s to read each of its copies once. The lab now reports that as `adopt_bound_s`. The disks are slowed so that one copy of the input takes all of them 30 s, and there are two copies.
9f91f8c7 took 1 s because its lab did not hash.
