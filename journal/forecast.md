# Predicting a job's time

## The problem

Users saw `sluice plan` say 51 s for a job of 78, 23 for 53, and 34 for 102, each time after a job of that kind had run. We did not have their
jobs, and wrote `sluice-lab bench forecast` to find such misses. The forecast knew too little:

- **Speeds came from each worker's last few splits,** which are the smallest, and were forgotten when the worker restarted, as all do each night.
  After a small job they were dropped as too weak, and the calibration stood in, which knows nothing of the disks.
- **It knew of the shuffle and the output only their sizes.** It left out reducing, the broadcast, and whatever a slot carries less than the rate of a port.
- **It had no answer while the workers were down,** which is how the nightly job begins.
- **A new leader knew nothing.**

## The options

| | |
|---|---|
| Scale the last job's time by the size of the input. | This is right for a repeat, and wrong as soon as the starts, the placement or the limit are different. |
| Give the planner's model true sizes and speeds. | It follows such changes, but leaves much out: a hot key, slow unsorted files, the fixed delays of a small job. |
| **Both.** | A job that commits runs the model on its own true figures, and records by how much that missed. The next forecast runs the same model on the new job, and adds that miss. |

We built only the last. The record is a `Profile`, which is committed with the job's end, so it costs no further entry in the log. Eight are kept for each analyst and kind of
job, and a new one replaces only those like it, so a night's 99 small jobs do not push out the large one. The time that
[the account](time-account.md) charges to faults, sick workers and other jobs is left out of it.

A job that reuses kept pileups differs from one that reads its input by the share that it read. So each is predicted from its own sort, and takes the
workers' speeds from the job that read most nearly as much.

## On real processes

`sluice-lab bench forecast` has 16 workers of speeds 1:2:4, two slots and TLS. The earlier job reads three quarters or a sixth of the files from shared storage, with all
workers up. The predicted one reads all of them from the workers' disks. Each figure is one run on a machine that was busy with other work, but the lab's disks and
ports set these times, and not the processors. The engine changed between the old forecast's runs and the new one's, so each has its own true time.

| pair | before: predicted, took | seed 1 | error | seed 2 | error |
|---|---|---|---|---|---|
| `staggered` | no answer | 8.2, 8.2 | 0% | 8.3, 8.4 | −1% |
| `congested`, staggered, under a new leader | no answer | 16.7, 13.1 | **+27%** | 15.6, 13.1 | +19% |
| `unsorted` | 8.5, 8.9 | 9.2, 8.8 | +4% | 9.2, 8.8 | +4% |
| `one-copy` | 20.8, 20.5 | 21.3, 20.7 | +2% | 19.9, 19.7 | +1% |
| `larger` | **0.8, 8.3** | 8.2, 8.4 | −2% | 8.2, 8.5 | −4% |
| `strains` | 8.5, 9.0 | 9.1, 8.8 | +3% | 10.4, 9.0 | +15% |
| `words` | 8.6, 9.1 | 8.7, 8.6 | +1% | 8.7, 8.7 | 0% |
| `words-larger` | **6.0, 9.1** | 9.1, 8.7 | +5% | 9.2, 8.8 | +4% |
| `kmers` | 20.2, 26.8 | 15.3, 13.9 | +10% | 15.6, 14.7 | +6% |
| `sort`, after a sixth of the size | **14.2, 90.4** | 42.5, 92.8 | **−54%** | 42.3, 89.2 | **−53%** |

So 17 of 20 are within 25%, and the worst is `sort`. The lab's slow disks also slow the reading of parts, so its copies run at a small part of the rate of a port. The earlier job
showed less than half of that loss, and the model has no term for a reducer's disk. In `congested`, the model probably leaves too much of the first stage until the last worker has started.

We also ran `variants` six times on 44 of 48 samples on shared storage, in a lab of the same size:

| | predicted | took |
|---|---|---|
| the first job of its kind | 1.25 | 6.86 |
| one sample replaced, for the first time | 0.80 | 0.49 |
| another, and another | 0.55, 0.53 | 0.59, 0.53 |
| the same with `--reuse none` | 6.92 | 6.98 |
| another threshold, which reuses the pileups but cannot build on the last output | 0.43 | 0.98 |

The forecast does not know whether a job will build on an earlier output. It expects what the most similar job did, which explains both misses among those that reused.

## In the simulator

These are the cases of `sim/tests/forecast.rs`, on 40 workers. The predicted job has other files in other places, and a new leader that has seen no worker. Unless it says
otherwise, the earlier job had nine tenths of its size. The test allows no miss among the first eleven, and one in each of the other two groups.

| case | earlier job | predicted | took | error |
|---|---|---|---|---|
| two stages, all up | 14.3 | 15.9 | 17.2 | −8% |
| two stages, staggered starts | 23.8 | 25.7 | 25.6 | 0% |
| two stages, ports of a fifth | 39.7 | 42.4 | 43.0 | −1% |
| two stages, no file sorted | 27.1 | 29.9 | 28.9 | +4% |
| two stages, slow unsorted files | 37.7 | 46.4 | 46.4 | 0% |
| dense rows | 56.6 | 61.3 | 62.0 | −1% |
| one stage, congested | 51.8 | 58.5 | 57.5 | +2% |
| one copy, equal bytes on each disk | 36.0 | 39.8 | 39.9 | 0% |
| the same, bound by the cores | 16.7 | 18.5 | 18.6 | 0% |
| a shuffle and an output as large as the input | 37.1 | 40.5 | 42.7 | −5% |
| slow reducers | 55.1 | 58.1 | 57.7 | +1% |
| two stages, 8 times the last | 4.1 | 32.4 | 31.8 | +2% |
| two stages, an eighth of the last | 28.8 | 4.5 | 4.4 | +2% |
| congested, 8 times the last | 9.9 | 60.0 | 58.4 | +3% |
| congested, an eighth of the last | 56.9 | 10.4 | 10.9 | −5% |
| staggered, 8 times the last | 19.7 | 39.4 | 40.5 | −3% |
| staggered, an eighth of the last | 37.4 | 20.6 | 18.2 | +13% |
| sorting, 8 times the last | 8.9 | 70.7 | 75.1 | −6% |
| sorting, an eighth of the last | 66.3 | 12.0 | 9.8 | +22% |
| staggered, after all up | 14.3 | 25.7 | 25.6 | 0% |
| all up, after staggered | 23.8 | 16.0 | 17.2 | −7% |
| ports of a fifth, after the usual | 14.3 | 26.6 | 32.3 | −18% |
| slow ports, after fast ones | 14.3 | 16.2 | 17.2 | −6% |
| fast ports, after slow ones | 14.3 | 15.8 | 15.9 | −1% |
| one copy, after two | 14.3 | 40.5 | 39.9 | +1% |
| two copies, after one | 36.0 | 15.7 | 17.2 | −9% |
| one copy, after two, bound by the cores | 12.7 | 21.2 | 18.6 | +14% |
| after a job that lost a worker | 16.6 | 15.5 | 17.2 | −10% |
| after a job with sick workers | 15.3 | 16.6 | 17.2 | −4% |

These cases also shaped the model, so the lab's are the fairer test. With an earlier layout of the stages, the worst was −27%: with ports of a fifth, the job left slots idle that the
model took to be full.

## Wrong at first

- **The miss was scaled by the root of the growth,** as a compromise between a fixed delay and a proportional one. A job of an eighth of the size then kept
  too much of a miss of 16 s, and was predicted at 18 s for 11. Now only the first half second is scaled so, and the rest in proportion.
- **A like job was given the earlier one's plan.** After a job on fast ports, that predicted one stage and 41 s for a job on slow ones, which took 17 s in two. The earlier choice now
  stands only while it leaves no more to do after the maps.
- **Remote reads were taken to even out a bad placement as far as the ports allow,** which gave 14.1 s for 18.6. A worker read others' input only once it was idle, so the model
  took two thirds of that gain. Since [busy workers read too](shares.md), that case takes 14.0 s, and the model takes all of it again.
- **A hot key was predicted at 138 s for 40,** and the forecast was right about the earlier job: that had taken 138 s, because reduces that were queued behind the hot key were taken for slow ones.
  One bad run spoils the next prediction unless the account knows its cause. That case is not in the test.
