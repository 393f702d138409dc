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
