# Dividing a partition while the job runs

**The problem.** A partition has one reducer: one port for its segments, one thread for its reduce, and one port again for
its part. The bounds come from a few percent of the input, and nothing could mend them later. The words of a dictionary, with
a hot key and a long shared prefix, took 3.4 times their bound. A site with 46,000 alleles took 14 times.

## First, why the bounds were bad

Neither case needed a division in the end.

- **Sampled keys were cut off at 128 bytes,** so all words behind a longer prefix were one key to the planner. A sample now
  keeps 128 bytes beyond what a key shares with the one before it. The hot key was harmless, since the combiner makes it one record.
- **A position could not be divided.** A bound may now fall between two of its rows. Both sides then get the position's
  counts, and each keeps the alleles whose rows are its own. So the shares of a record no longer add up, and are never merged again.
- **Small sorted inputs had no pilots,** so the plan was chosen before any file had reached the site. Pilots cost processor time
  and a missed site costs network time, so the least stratum now shrinks with the ports' rate.

## The design: a division adds a wave

A `Division` names a partition and some cuts, and is appended to the plan through Raft. The pieces get the next free
partition numbers, and form a new wave. Its stage maps cut the partition's segments on the workers that hold them, and then
apply the stage's own map, or nothing in a plan of one stage. The divided partition is never reduced.

Nothing after that is new. Placement, transfers, digests, totals, timeouts, sealing and recovery treat the pieces like any
wave's partitions, in every stage, and also if that wave goes direct. A piece can be divided again. The parts tile the keys because
`JobPlan::divided` accepts nothing else, and the totals add up because a stage map must have read exactly what its sources hold.

| other option | why not |
|---|---|
| Several reduce attempts for one partition, each with a range of keys | This was our first sketch. Every segment, transfer, inventory entry and digest would have had to name a range too, and a new leader would have had to piece overlapping ranges together. |
| Let the reducer share the partition among its threads | It leaves both of its ports as they were. Resending is cheap exactly when the ports are fast and the thread is the limit, so one mechanism serves both. |
| Cut the last stage's segments, and not the map outputs | Their keys are the job's own, and so are the broadcast's. `Staged` would have needed a method for cutting each. |
| Choose all bounds again | All that has been sent would be sent again. |
| Keep divisions in the leader's memory | A piece's number would mean different keys under two leaders. |

The price is that what has been sent for the partition is sent again. If its wave's broadcast has gone out, the wave's answers are too.

## When to divide

A partition *stands out* by its bytes, by how long its reduce has run, or by the size of its part, whose copy is then held
back. It is divided if the job would end sooner, counting what is repeated (`plan/src/division.rs`). Up to 32 of its mappers
then sample its keys. If one key has most of the bytes, it stays whole.

We made three mistakes here.

- *The first version added up all segments for each partition that stood out, at every tick.* In an open wave of sorted input many
  stand out. That took three quarters of the time of `simulate customer`, and none of the small simulations showed it.
- *Pieces were weighed as soon as one worker had cut them,* when the rest of the job looked empty. One job divided four times within 0.1 s.
- *A reduce that waited behind a hot key's looked slow.* A simulated job was divided six times for that, and ended three times later.

## Measured

`sluice-lab bench skew`, with TLS on 32 workers and 4 slots, as time ÷ bound. The bound counts the bytes that this build sends, after
compression. Every answer was right. The first column is one run of seed 1 on a busy machine. The second is seeds 1 to 3 on a quiet
32-core machine, with the four kinds running side by side.

| `--keys` | before | now | now, in seconds |
|---|---|---|---|
| `words` | 3.36 (183 s) | 1.15, 1.17, 1.18 | 13.1 to 13.4 |
| `kmers` | 1.14 (15.6 s) | 1.15, 1.17, 1.16 | 11.2 to 11.8 |
| `lists` | | 1.18, 1.18, 1.18 | 12.3 to 12.4 |
| `site` | 13.8 (61 s) | 1.27, 1.45, 1.38 | 8.7 to 9.9 |

**`site` misses the target of 1.25.** In the run that we traced, its segments were so small that the shuffle filled 86% of the switch,
and the largest of its 15 parts was twice the usual size, which left slots idle at the end. Its better plan also owes something to
the planner's trials, which came at the same time.

**The benchmark now waits, untimed, until its new leader may grant slots.** At the ports of `site` that takes 3.6 s after an election,
of which about 1.4 s fell into the job. Without the wait `site` took 1.41, 1.52 and 1.53, and the other kinds were within 0.02 of the above.

The benchmark is now mostly a test of the first bounds. To see divisions, we ran `site` with `--size 60MB --port-rate 0.25Mbit
--stages 1`, where the sample misjudges the site. It took 10.7 s with two divisions (1.5 times its bound), and 21.5 s with
`--reducers 8`, which turns them off; one run each, on a busy machine. A simulated job whose sample misses half of the keys ends within
1.25 of its bound. Nothing is divided in the simulated `lab-congested`, `lab-congested-400`, `lab-nightly`, `lab-tight`, `customer` or `thousand`.

## What is left

- A division sees only what has been mapped. In sorted input the last piece may grow large in its turn, and is then sent a third time.
- A division needs a stage map on every worker that has records of the partition, so one busy or slow worker delays it.
- A job that builds on an earlier output keeps that job's bounds, and is never divided.
- Only long indels get places of their own in a sample. A site whose many alleles all fall short of a row cannot be divided.
