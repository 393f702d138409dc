# Gangs and strips

## The problem

The leader gave each thread a split, and each reducing thread a partition. So its work grew with the threads, while the job got shorter.
[Once that work was charged](leader-under-load.md), 400 simulated machines took 1.4 × Tm with 16 threads and 2.1 with 64, and 1,000 machines of 16 threads took over 3.

**The simulated figures here are charged runs of seed 1, on a busy machine and without link-time optimization.** The same build varies from run to run.

## What was built

**A split is mapped by a gang** of up to half of a worker's threads (`job/policy/split_size.rs`). To the leader it is still one split with one attempt,
so the rules that count each record once are as they were. The worker cuts it into equal slices, two for each thread, and checks the record boundaries between them as the leader does
between splits (`worker/src/state/slices.rs`). The order names the number of cuts, so a lost split is cut as it was. Each slice keeps its own run.
A thread is free whenever a slice ends, so a small job waits no longer than it did.

**A partition is reduced in strips** (`mapreduce/src/strips.rs`), of which the leader knows nothing. The reducer scans its segments for landmarks, reduces ranges of keys side by side,
and joins the results. The strips' record totals must add up to what the mappers wrote, so the leader's check covers the cuts. A large machine then needs 4 partitions in a wave in place of 16,
and each partition costs every mapper a segment. A job has to allow this, with `Job::shares_reduces`. `sort` does not, since its reduce is hardly more than the copying that a join would repeat.

Flushes that keep files apart, and the repartitioning of early runs, are now shared too, as other flushes and stage maps were.
Three limits that protected the leader are gone: on the splits of a second, on the runs of a flush, and on the round trip that the planner believed.
A worker now says how long it held a split, so the round trip no longer includes its queue.

## What each step gained

Each figure is the time until the output is delivered, over Tm. In brackets are the seconds that the leader spent deciding.

| | `customer-16` | `customer-64` | `thousand-16` |
|---|---|---|---|
| Before | 1.37 to 1.40 | 2.12 | 3.18 to 3.68 |
| Gangs | 1.26 (25) | 1.88 (36) | |
| And strips | | 1.43 (13) | 1.96 (63) |
| And the four changes below | 1.25 (14) | 1.23 (9) | 1.52 (28) |

We had expected gangs to do most of it. But with 64 threads they left 2,121 parts, and the leader followed a segment for each part and mapper.
These four were measured together. The figure beside each is what led us to it.

- **The client reads a delivery back on up to eight threads.** On one, that took 11 s after a commit at 43 s in `customer-64`.
- **`reconcile` no longer goes over segments or map outputs.** It has running totals, and sets of those that are in doubt. Its steps took 0.3 s in `thousand-16`.
- **No partition is divided while its wave is still being filled.** The first few mappers' segments made some look large: 24 in `customer-64`, and 64 in `thousand-16`.
- **Mappers send ahead only as often as the leader can afford.** `thousand-16` made 798,000 transfers, and now makes 439,000.

The longest steps are then 0.05, 0.03 and 0.13 s, where they were 0.20, 0.27 and 2.0.
With everything else that had changed by `da238688`, the ratios were 1.27, 1.22 and 1.48.

## What it cost small machines

`customer`, whose machines have two threads, at first rose from 1.045 to 1.061, and `thousand` from 1.062 to 1.084. We had limited a job to 400,000 segments however long it ran.
That left `customer` 576 large parts, whose delivery ended 30 s after the commit. The limit now grows with the job's length, and with 1,728 parts that takes 20 s, for 1.054.
We blamed the rest on the strips, and then on the model of waiting for a thread, but it stayed without either. In the model, a shared stage map took both cores, and the disk idled.
Help now leaves the maps one core, there and in the real pool. They then end 18 s sooner, for 1.040. `customer-16` gives 1.28 with that, `customer-64` 1.23 and `thousand-16` 1.50.
`thousand` and `four-thousand` have not been run again.

## On real processes

**Nothing here has been timed on a quiet machine.** This is `big-machines` with 25 workers, 1 GB, 100 samples and 3 slots: one run each, side by side on a very busy machine.
The earlier build was fully optimized and the later one had optimization level 1, so the times favour the earlier. Both answers were right.

| | Before | After |
|---|---|---|
| Splits | 11,221 | 1,229 |
| Bytes read, over the input's | 1.09 | 1.01 |
| Seconds until all is mapped, committed and delivered. Tm is 20 | 22.8, 23.4, 23.7 | 21.1, 22.5, 23.1 |
| The leader's CPU seconds, and its peak in MB | 2.8, 70 | 1.6, 48 |
| MB to and from the schedulers | 7.1 | 2.6 |

So the targets at full size, 1.06 × Tm and 3 s, are probably missed. Here 64 threads share 2 MB/s, and even the least split for each of them lasts 3 s. The first wave thus closed only just before the last.

The simulator starts slices in the real pool's order, and gives a shared task each further thread only when a slice ends.

**Sessions now run on the leader's thread while that has time to spare,** since [threads of their own](control-traffic.md) cost so much in waking.
In `congested` with 50 workers, 1 GB and 12 waves, the leader used 3.5 CPU seconds in place of 3.9. That is one run each, side by side, of builds that also differed in other ways.
We had hoped for a quarter. The profile that remains is flat: no function has more than about 3%.

**The leader's memory.** With 50 workers its heap peaked at 41 MB. Of that, 25 MB were the sessions' zstd streams, which we left, since a smaller window would cost bytes.
Next came the [fingerprints of reads](same-reads-twice.md), at 2.8 kB for each map output, in nearly empty tree nodes. They are now kept encoded. The peak has not been measured since.

## What strips cost

Each of these jobs had one stage and one partition, on two workers of either 1 or 16 threads. The figures are for the reduce alone: the CPU seconds of the workers and their executors, and the time that it took.
They are medians of three runs of an optimized build. For `kmers` they are the two runs that we made. **The machine had about four times more work than cores, so the times say little.**

| | MB in and out | CPU, 1 thread | CPU, 16 | Seconds, 1 thread | Seconds, 16 |
|---|---|---|---|---|---|
| `variants` | 13, 0.2 | 0.14 | 0.25 | 0.57 | 0.34 |
| `variants --min-alt-reads 1` | 13, 2.1 | 0.38 | 0.51 | 2.2 | 0.49 |
| `kmers` | 105, 73 | 4.5 and 4.9 | 6.2 and 6.7 | 9.1 and 25 | 3.9 and 8.3 |

So strips add a third to a reduce's work, and up to four fifths if it writes little. The simulator assumes 500 MB/s for scanning and for joining.
For 32 strips of 28 segments it would charge `variants` 0.14 s more, against the 0.11 and 0.13 s that we measured, so we have kept that rate. These parts are too small to test the rate of joining.

The records of `kmers` are much smaller. In one profile its scan took 1.0 s. Its join took 0.7 s, with the writing of the part. That runs on one thread, so no number of threads makes this reduce more than about seven times as fast.

## How it is checked

Slices and strips need megabytes of input, so the [plain model](plain-model.md) has larger cases for workers of 8 to 32 threads (`sluice/tests/model/many_threads.rs`). That test fails unless the workers have cut both.

## What is left

- **The leader still arranges every transfer,** with six or seven messages. `thousand-16` has 3.4 million messages, which take 78 CPU seconds against 27 for deciding.
  `four-thousand` now ends, and loses no worker. But it takes 1.52 × Tm, with 59 million messages and 1,945 CPU seconds, and has steps of up to 1.8 s in its last waves, whose cause we have not found.
  We expect that both need slots that are leased to receivers, and so do the targets of 12 CPU seconds and 35 MB in `congested-400`. No message was made smaller.
- **A small file is still a split of its own,** so many of them cost the leader what they did.
- **A reduce that builds on a base runs on one thread,** and so do a cohort store's appends and summaries. A base that large machines have written now has fewer parts, so the next night may use fewer of their threads.

## On a quiet machine

At 43c42085, `big-machines` with 2, 16 and 64 threads took 20.7, 22.3 and 23.9 s, and its leader 3 to 4, 10 to 11 and 12 to 13 CPU seconds (two runs each). With another seed and 64 threads it took 23.5 s and 16.5 CPU seconds.
With that seed, dae95ccb takes 22.5 s and 3.8 CPU seconds, and all nodes together 98 CPU seconds in place of 193 (one run). Its maps end at 21.2 s, the commit follows at 21.9 s, and the delivery takes 0.6 s more.
`congested-400`, whose workers have one thread, hardly gains: 1.24 × Tm, and 32 s of the leader. It has 59,000 transfers, each of which the leader arranges.
