# The leader's long steps, and four thousand workers

## The problem

[With gangs](gangs.md), `simulate four-thousand --charged` took 1.52 × Tm, and had steps of about 2 s whose cause was unknown. A step of 3 s would have ended every session.
We blamed its 59 million messages. **That guess was wrong.** The largest cause was a bad sample of the keys.

**All figures are of single runs on a very busy machine.** The simulations use seed 1. We counted the messages by kind, and matched each step of over 60 ms with the samples of a profile.

## The steps

| Step, with 4,000 workers unless said | Before, s | What changed | After, s |
|---|---|---|---|
| Starting the stage maps of divided partitions | 2.2 | One event starts them for about 16,384 sources. Nothing is divided now, so the new figure is for planned waves. | 0.13 |
| Taking in a division | 0.45 | It enters each source once, not twice. | not measured |
| Ending many silent sessions | 1.8 | A tick ends at most 128, and each is cheaper. | not measured |
| Telling all workers of all new ones | 1.2 | They share one list. | under 0.06 |
| The client's request after the commit, with 1,000 workers | 0.39 | This was the simulator's fault. Its workers free their tables in the leader's heap, and glibc sorted them during the leader's next step. | that run's longest is 0.20 |
| Starting a job of 20,000 files | 0.30 | Nothing. It hashes a description of each file and copy. | **0.28, which misses 0.25** |
| Choosing the plan | 0.25 | Nothing. | 0.20 |
| A job's end | | Nothing. | 0.15 |

## Heartbeats during a step

Sessions [run on the leader's thread](gangs.md) while it has time, so another thread could not simply write to them. The leader is now polled outside of that thread's runtime.
A standby thread takes the runtime over when a step has lasted 125 to 250 ms, and sends heartbeats. It stops after 12 s or when the scheduler is deposed, so a leader that hangs is still given up.
One test has a step of 6 s and loses no session, and another has a step that never ends. The code that sent sessions away between two steps is gone. The simulator does not model the standby.

## A crowd that joins at once

`simulate thousand-16 --workers 4000 --charged` toppled before it had mapped anything. A join cost over 2 ms, so workers gave up before they were welcomed, and called again.
Each join rebuilt the topology, went over all files and examinations, and copied all memos.

| | Sessions opened |
|---|---|
| Before | 10,900 within 30 s, and rising |
| With indexes, and the topology's estimates left to the next tick | 15,141 within 30 s, and rising |
| And with shared lists of memos | 4,003 within 10 s, at 0.4 ms each |

We ran only the start of that job. Its planner then chooses one stage with 4,000 reducers, since the estimate for one stage leaves out the leader's time. We expect that to be a bad choice.
A join still goes over all workers a few times, so a far larger crowd would topple the leader again. A change of leader has not been tried at this size.

## The sample

The first wave of `four-thousand` had 0.28 of the keys that were planned for it, and the last 2.15 times. So 33 partitions were divided, each at the cost of stage maps on every worker.
The [pilots](layout.md) should prevent that. But at this size a pilot has 3 GB and a split at most 256 MB, and only a pilot's first split was mapped ahead. The rest of the sample came mostly from the files' beginnings.
A pilot that is longer than any split is now mapped to its end. Smaller jobs are sampled as before.

| | Waves, over their planned sizes | ÷ Tm | Messages, millions | Deciding, s | Longest step, s |
|---|---|---|---|---|---|
| `four-thousand` before (two runs) | 0.28 to 2.15 | 1.49, 1.52 | 59 | 555, 545 | 0.84, 2.2 |
| Now | 0.91 to 1.05 | **1.29** | 55 | 467 | 0.28 |
| Now, with the planner allowing twice the transfers a second (not kept) | 0.90 to 1.07 | 1.29 | 64 | 565 | 0.33 |
| `thousand` before | | 1.058 | 13.6 | 161 | 0.39 |
| Now | | 1.062 | 13.7 | 146 | 0.20 |

The times include this page's other changes, while the waves' sizes are the pilots' doing alone. `customer` gives 1.042. `thousand-16` took 118 s before these changes, and was not run again.

**The targets of 1.12 and 1.05 are missed.** With 4,000 workers no wave closes before 1,140 s, where the planner expects 810. We think that some unsorted file then has only late and slow holders.
Nine waves close within 100 s, and each has only 32 and 48 reducers. The last takes 200 s, and the delivery of the large parts 130 s more.
More waves gained nothing. Fewer and wider ones have not been tried. In `thousand` the maps end at 1.02 × Tm and the commit at 1.037, and the delivery takes 33 s.

## Messages

Of the 59 million, 28 were for transfers, 24 were heartbeats and 5 were for maps. These are the counts of `bench congested-400 --size 3GB --stages 2 --untimed`, which has 51,000 transfers:

| | Messages | MB before compression |
|---|---|---|
| `Prepare` | 103,000 | 9.5, of which tickets are 3.3 |
| `Grant` | 104,000 | 1.2 |
| `Drained` and `Stored` | 102,000 | 0.8 |
| `Map` and `Mapped` | 29,000 | 5.4 |
| `Flush` and `Flushed` | 15,000 | 7.7 |
| Stage tasks and their reports | 13,000 | 2.6 |
| Heartbeats and their answers, including the minute before the job | 166,000 | 1.2 |

It cost the leader 15.2 and 16.6 CPU seconds before and 17.4 now, with 52 and 56 MB of control traffic before and 51 now. That is no gain, and **the full benchmark's targets of 12 s, 35 MB and 1.22 × Tm are still missed.**
Nothing here should change `big-machines` either. In a profile of the three schedulers, decisions took 32%, system calls 17%, Raft 15% and compression 8%.

No message was made smaller. By our estimate, shorter tickets and reports would save about 5 MB, while the packets of the transfers alone need over 20.
We tried a zstd window of 8 kB in place of 32, with smaller tables. It took the leader's peak from 219 to 200 MB but the traffic from 51 to 54 MB, so it was not kept.
