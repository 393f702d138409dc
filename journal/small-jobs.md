# Small jobs beside a large one

**Problem.** In `bench night` the small jobs' 95th percentile was up to six times their time alone, where three is the aim, and the
large job lost up to a fifth more than the work that they added.

**Where the time went.** We logged each step of each small job at the leader, on three virtual machines of 8 cores. We had suspected the
cuts' trip through the ledger, reducers that were not yet up, and ports held by the large job. The slowest job of each run:

| arrives at | size | workers up | until its last split begins | that split | shuffle | reduce, copy, commit | in all |
|---|---|---|---|---|---|---|---|
| 0.05 s | 37 MB | 1 | 7.03 | 0.30 | 0.00 | 0.40 | 7.73 s |
| 7.99 s | 55 MB | 80 | 3.17 | 0.23 | 0.02 | 0.17 | 3.59 s |
| 4.16 s | 37 MB | 42 | 5.16 | 0.23 | 0.05 | 0.47 | 5.91 s |

They waited for threads. The large job's splits last up to 3.6 s, so threads fell idle slowly; a small job then got an equal number,
beside the large one and any other small ones. Only on the slowest machine did some late jobs spend over a second in the shuffle.
And they were cut into 16,000 splits of 96 kB, each of which reads some bytes twice, at the large job's expense.

**Choice** (`schedule/src/job/turns.rs`).

- *A job goes ahead* if the largest has sixteen times as much left to map; of several, the smallest. The large job ends no later for
  that, as the work would have been done before its end anyway. A ratio needs no setting for the size of the cluster.
- *Its split overtakes.* On each worker one may begin though no thread is idle, while a long split stands still at its next read
  (`worker/src/right_of_way.rs`). It uses a lane that the memory budget already has. Not built: stopping the long split, which loses
  its work; running beside it, which halves the speed of both; shorter splits for the large job, which would cost every night.
- *Going ahead is counted against the analyst,* in thread-seconds, so a stream of small jobs cannot starve the large one.

**Tuning,** on seeds 31, 32 and 33, each always on the same machine, one run each. Each row adds to the one above.

| | 95th percentile, s | ÷ alone | large job's loss ÷ work added |
|---|---|---|---|
| before | 2.62, 2.13, 4.60 | 4.9, 2.1, 6.4 | 1.07, 1.19, 1.14 |
| ahead and overtaking, with splits of 0.25 s | 1.25, 1.13, 1.97 | 1.9, 1.7, 2.9 | 1.07, 1.15, 1.02 |
| splits of 0.35 s; no overtaking on slow workers | 1.24, 1.23, 2.03 | 2.0, 1.8, 3.3 | 0.92, 0.96, 1.04 |
| short splits do not change a worker's speed; no reducing on slow workers (chosen) | 1.27, 1.22, 2.01 | 2.3, 1.7, 3.2 | 0.92, 1.03, 1.09 |

The last step is within the noise. So is much else: the time alone is in effect the slowest of eleven jobs, and varied from 0.53 to
1.00 s; and a tenth of the work added is half a second, by which the large job's last copies vary in any case.

**What failed.**

- At first the large job lost as much as before. Splits cost less, but its last mapper ended 0.5 to 0.9 s after the average one, against 0.4
  alone. We think that overtaking splits, which wait for the other's last read, made fast workers look slow to its plan.
- A split that stood still was counted as time that the large job had got, so a lead shrank as fast as it grew.
  `an_endless_stream_of_small_jobs_gets_little_more_than_its_half` found the large job starving.

**What is left.** A job alone has 400 workers, but in the night's first seconds there are a handful: until 3.8 s they map less than the small jobs
bring. In a fluid model of 300 nights, with all workers on the smallest job, 4% lost to cutting, and no shuffle or commit at all,
the 95th percentile exceeds 1.8 s, about three times the time alone, on 22%. With 0.45 s for the last split and the commit it does on 41%. Seed 33 is such a night.
