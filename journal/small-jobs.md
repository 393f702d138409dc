# Small jobs beside a large one

**Problem.** In `bench night` the small jobs' 95th percentile was often five times their time alone, where three is the aim, and the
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

**On fresh seeds,** before and after in turn on one machine. *Ideal* replays the run's arrivals, sizes, starts and speeds with
all workers on the smallest job, and with no splits, shuffle or commit.

| seed | 601 | 602 | 603 | 604 | 605 | 606 | 607 | 608 | 609 |
|---|---|---|---|---|---|---|---|---|---|
| 95th percentile before, s | 2.35 | 6.17 | 7.14 | 4.90 | 8.19 | 5.77 | 4.25 | 7.45 | 5.14 |
| after | 1.31 | 2.68 | 5.24 | 2.31 | 2.59 | 2.98 | 1.81 | 4.78 | 2.11 |
| ideal | 0.59 | 2.12 | 4.69 | 1.30 | 1.77 | 2.46 | 1.19 | 4.19 | 1.62 |
| ÷ alone, before | 4.3 | 11.7 | 8.9 | 7.9 | 12.8 | 6.8 | 4.3 | 12.2 | 5.5 |
| after | 2.0 | 2.7 | 7.2 | 3.4 | 3.5 | 3.9 | 2.6 | 7.0 | 3.05 |
| loss ÷ work added, before | 1.19 | 1.11 | 1.72 | 1.02 | 1.09 | 1.08 | 1.05 | 0.99 | 0.88 |
| after | 1.02 | 1.08 | 1.05 | 1.07 | 1.09 | 1.21 | 1.03 | 0.97 | 1.31 |

The times are about halved, and within 0.5 to 1.0 s of the ideal, but **the aim is met on only three nights of nine.** The large job's
mapping ends 0.3 s sooner on average. Both of its misses were on the slowest machine, and came after the mapping: a shuffle of 2 s, and
copies of 4 s. Alone it is scheduled as before: four simulations gave the same times to the microsecond, and `bench nightly` took 55.1, 56.3 and
54.5 s for 54.6, 54.7 and 55.4, with the mapping over at 50.4 to 50.5 s in all six.

**What failed.**

- At first the large job lost as much as before. Splits cost less, but its last mapper ended 0.5 to 0.9 s after the average one, against 0.4
  alone. We think that overtaking splits, which wait for the other's last read, made fast workers look slow to its plan.
- A split that stood still was counted as time that the large job had got, so a lead shrank as fast as it grew.
  `an_endless_stream_of_small_jobs_gets_little_more_than_its_half` found the large job starving.

**What is left.** A job alone has 400 workers, but in the night's first seconds there are a handful: until 3.8 s they map less than the small jobs
bring. In a fluid model of 300 nights, with all workers on the smallest job, 4% lost to cutting, and no shuffle or commit at all,
the 95th percentile exceeds 1.8 s, about three times the time alone, on 22%. With 0.45 s for the last split and the commit it does on 41%.
The 95th percentile of 99 jobs is the fifth slowest, so a rule that gave up on exactly four would score better. It would serve no analyst, and we did not build it.

**A kind that was never timed** was taken to map as fast as the calibration, so a large job of long first splits looked small, and a 60 kB `sort` waited 17 s beside it. Such a job
now counts for at least the thread-seconds that it has taken. [That cures the case that was found](independent-check.md), but only in part: a `sort` of 2.4 MB still waited 16 s.
