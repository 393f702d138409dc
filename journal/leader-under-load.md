# The leader under load

## The problem

The simulator gave `customer` 1.027 × Tm, but its leader thought for free, apart from 7 µs a message, and its storage was as fast as anybody
could write. Once the leader's real CPU time was made to pass, machines of 16 threads took 1.46 × Tm, and larger clusters never ended.
They all fell in the same way. One long step let sessions time out, the leader gave those workers' work to others, and that made the next step longer.

**All figures here are of single seeds, on a machine with a load of 40 to 180 on its 32 cores, and without link-time optimization.** The leader's
CPU time is therefore too high, and the same build varies by a tenth or more. A charged run is not repeatable, since it reads a real clock.

## What is charged

`sluice-lab simulate NAME --charged` lets the CPU time of the leader's thread pass, and queues each message for one of two session threads.
[The simulator's page](simulator.md#what-the-simulator-charges) lists the costs. That of a message comes from a profile of
`congested-400` on real processes: the session threads spent 10.4 s on about 440,000 messages. Of that the kernel had 38%, zstd 16% and tokio 16%.

The simulator has **not been checked against a real leader that is overloaded.** `sluice-lab bench big-machines` is there for that. Its one
full run gave the right answer, but overloaded the host rather than the leader.

## Lapses

A leader that has taken in no event for 0.25 s, or is that far behind with its messages, has had a *lapse* (`coordinator/src/cluster/lapses.rs`).
The span counts toward no session's timeout, transfers that were under way say nothing about ports, and workers that gave the leader up are awaited and not quarantined.
A test stops a real leader in the middle of a job.

A queue that is too short to be a lapse still stretched short transfers, and in `customer-64` two to ten healthy ports were called slow. So no transfer is timed while 128 messages wait.

## Less work

Each cell has the time until delivery ÷ Tm, the CPU seconds of the leader's state machine, and its longest step in seconds.
Only the last column includes the read-back of the delivered output, which arrived meanwhile.

| | Before | With indexes | With less to do |
|---|---|---|---|
| `customer` | 1.049, 148, 0.67 | 1.044, 70, 0.29 | 1.045, 59, 0.17 |
| `customer-16` | 1.46, 68, 1.27 | 1.36, 34, 0.29 | 1.37 and 1.40, 42, 0.20 |
| `customer-64` | no end after 8 × Tm | no end | 2.12, 59, 0.27 |
| `thousand` | | | 1.062, 168, 0.40 |
| `thousand-16` | no end | no end | 3.18 and 3.68, 229, 2.04 |
| `four-thousand` | no end | | no end: it falls in the last waves |
| `lab-congested-400` | 1.29, 11.0, 0.13 | –, 7.6, 0.04 | 1.27, 7.7, 0.04 |

On earlier builds `customer-16` gave 1.30 to 1.32. Since then the charge for a message had been raised to what we measured, and we have not told that from noise.

Most changes were not timed one by one. For those, the table has what the profile showed before, as a share of all samples of the simulation. The leader had 54% of them in `customer-16`.

| What it did | What it does now | Cost before, or gain alone |
|---|---|---|
| Each tick went over every attempt, several times. | Attempts are indexed by worker and have one queue of deadlines. Speeds are observed on a sample. Reviews are paced by the number of workers. | 17% |
| Each report checked whole waves. | A report checks what it touched. Waves that are at rest are skipped. | 7% |
| Pieces grew in number with the threads, and each choice went over them. | A job has at most 16,384. | 9% |
| An ended job was freed in one step. | Another thread frees it. That is not charged. | the step of 1.27 s |
| A worker that left, or a partition that moved, had every queued segment looked at. | The slot table has an index by node. | the fall of `customer-64` and `thousand-16` |
| Files were searched for duplicates again and again. | The pause grows with the number of files. | 38% of `four-thousand` |
| Every worker was told of each new one at once. | Beyond 64 workers the news is sent together. | 589,000 → 530,000 messages in `lab-congested-400`; 95 sessions were lost when 1,000 joined |
| A worker of many threads flushed nearly each late run by itself. | It flushes them in batches. | 96,000 → 35,000 map outputs and 3.6 → 3.0 million messages in `customer-16`, but no time |
| A reducer had at most four parts of a wave, and so used four threads. | It has up to 16. | 1.40 → 1.30 in `customer-16` |
| Splits could be so short that the leader did nothing else. | A job asks for at most 20,000 a second. | `customer-64`: 2.38 with no limit, 2.10 with 25,000, 2.29 with 12,000 |
| The planner took the leader's own queue, 0.12 s, for the network's round trip, and chose one stage. | With thousands of threads it believes at most 5 ms. | `customer-64`: 10.0 → about 2.3 |

## The randomized test

A third of its time went to the jobs' ticks, and a quarter to checking invariants after every event. The indexes shrank the first. For the second, a table
that has not been borrowed for writing since its last check is not checked again (`Rechecked`). The same 16 seeds, run side by side, went from 46.4 to 29.2 CPU seconds, and
again from 40.7 to 26.3. We had hoped for half. The profile is now flat.

## What was not gained

- `congested-400` was to cost a real leader 12 s and 35 MB. With `--size 3GB --untimed` it cost 18 to 22 s and 52 to 64 MB before, and 19.7 s and 55 MB after, which is no gain.
  That run took 76.6 s where the first had taken 58.6. The host's load was over 100, but we have not shown that this was the cause.
  The session threads alone took 10 s, and nothing here makes a message cheaper. A transfer takes six or seven of them.
- Long steps were made smaller, but not cut into slices. In the last waves of `thousand-16` and `four-thousand` many take about a second, and we have not found out which they are.
  We blamed two scans that looked up a holder for each segment at every tick. Without them the steps were as long. `reconcile`, which goes over every segment, is the next suspect.
- **A long enough step still loses workers,** since they give up a leader that is silent for 3 s. `four-thousand` ran for 1,400 s without a fault. Then a step took 5 s,
  and 593 workers left. Another such step followed, the departures reached 4,366, and we stopped the run. At that size the leader still falls.
- `customer-64` is bound by the leader. What is left is spread evenly: about 25 µs and two messages for a split, 2 to 3 µs for a segment, and 150 µs for a transfer's messages.
  Only fewer of each will help. The leader must deal with machines, not threads.
