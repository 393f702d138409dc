# A simulator that can be believed

**The problem.** At `ddf294e` the simulator gave 1.52 times the map time Tm for `congested-400`, where the lab gave
1.67 to 1.79. It could not show at all why 192 separate machines took 1.7 to 1.8 times Tm. We were about to tune the
layout of waves and reducers in it, and would have tuned for a cluster that does not exist.

## What it left out

| | before | now |
|---|---|---|
| The input | even blocks of 256 MB, spread over all workers | whole files, a third of the samples in lanes, laid out by the lab's own code |
| Unsorted files | as fast as any | 3.7 times the CPU, which shows where the core is the limit. Tm counts that too. |
| Rows | spread evenly, and all seen in the first sample | four hot sites, and rare rows that few files show |
| Connections | two round trips for each transfer | kept, if one has rested; else two round trips and 0.5 ms |
| The leader | free | 30 µs for each message in or out, one at a time |
| The end | the commit | the delivery, by the leader's real code for exports |

The sizes of all cohorts now follow from one formula. The rows grow with the size of a sample and with the root of
their number: it gives 19,400 rows for `congested` and 11,200 for `congested-400`, to which it was fitted, and 959,000
for the separate machines, which had 919,303. The old scenario for `congested-400` had the output of `congested`, which
is a third less than its own.

The leader's cost is that of the lab: 21.9 CPU seconds for about 700,000 messages. **One number was fitted to the times
below,** a round trip of 3 ms between the separate machines. With 2 ms the means are 0.07 lower.

## How close it is

All figures are for the engine of `ddf294e`. The simulator's are for seeds 1 to 3.

| ÷ Tm | real | simulated |
|---|---|---|
| `nightly`, to the commit | 1.04 | 1.04 |
| `congested`, delivered | 1.17 to 1.21 | 1.19, 1.26, 1.20 |
| `congested-400`, delivered | 1.78 and 1.83 | 1.91, 1.96, 1.81 |
| 64 separate machines | 1.27 to 1.40 | 1.35, 1.35, 1.52 |
| 192 separate machines | 1.7 to 1.8 | 1.70, 1.70, 1.84 |

The means are within 6% of the middle of the real ranges, and one seed of the 64 machines is 14% above it. The course of a
run matches too. This is seed 1 of `congested-400`:

| | real | simulated |
|---|---|---|
| waves, and reducers of the two stages | 2, 32, 64 | 2, 32, 64 |
| transfers | 73,722 | 74,005 |
| MB of shuffle, broadcast and copies | 39.0, 6.6, 38.8 | 38.9, 8.1, 44.5 |
| the first wave is mapped, broadcast, reduced and copied, in seconds | 46, 46, 57, 62 | 46, 46, 60, 64 |
| the second | 51, 57, 70, 87 | 51, 60, 76, 93 |

Those were the costs of `ddf294e`. The simulator now has the present ones: compact parts and their rendering, cheaper
unsorted reads and answers, and 7 µs of the leader for each message.

The simulator still has no packets, so it knows nothing of drops, and no page cache. It takes storage to be as fast as
the workers can write.

## What the simulator charges

| | Cost | Source |
|---|---|---|
| One stage: map, reduce | 180 and 48 MB/s a thread | measured on an earlier build |
| Two stages: early map, early reduce, last map, output | 440, 30, 140 and 10 MB/s a thread | measured on an earlier build |
| Scanning a partition for [strips](gangs.md), and joining them | 500 MB/s each | assumed, and [compared with real processes](gangs.md#what-strips-cost) at one size |
| Rendering | 58 ns a cell | measured on an earlier build |
| The delivered output | 2.95 times the parts' bytes, written once and read back once | assumed |
| Shared storage | 100 GB/s beside the switch, and the port's rate for each machine | assumed |
| A round trip | 1 ms, or 0.2 ms between large machines | assumed |
| The leader's decisions, if `--charged` | the CPU time that they take in this run | measured as it runs |
| A message to or from the leader, if `--charged` | 20 µs on the leader's thread. While that is busy, 3 µs there and 20 on one of two session threads | a profile of `congested-400` |
| A message otherwise | 7 µs | |
