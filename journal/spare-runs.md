# Spare copies of kept runs

**The problem.** Only the other holder of an adopted file can map it again. In the customer's simulated night, one worker of 400 that was lost at 95% had 57 GB mapped
again. That is one second of the cluster's reading, and it cost 184 s. A rack cost about 600 s, and a worker that was lost between two nights made the second 2.3 times as long.

## The arithmetic

The night makes 5 TB of pileups, at 5.4 GB/s once all workers are up. The switch carries 6 GB/s, and the job uses it for 73 s. One copy of everything takes 830 s of it, and nine tenths
of the slots towards the end. It also has each disk write a twelfth of what it reads.

Far less is urgent. A finished wave needs no pileups, and a loss early in the night is made up for by the others. The cost is set by the one holder that is worst off: a file of 50 GB takes a slow
machine 700 s, and a fast one 180 s. An unsorted file is needed until the end.

## Options

| option | verdict |
|---|---|
| Fill the cohort store during the night | Not built. A store takes whole files, and with waves no sorted file is whole before the last one. Its batches have two or three copies, which is 1,660 to 2,490 s of the switch in a night of 1,400 s. The job's stage maps read runs by split, and could not use pileups that are regrouped by range. A store also needs hashes, which `congested` does not have. |
| Copy each run to its file's other holder | Not built. That holder can check the file, so nothing else would change. But a slow one would get a whole genome's pileups to read on the next night, which is 57 s of a night of 140 s. |
| Have the other holders map a lost worker's files when the cluster is idle | Not built. It mends only the next night. |
| **Copy runs to many workers in other racks** | Chosen. A copy is a kept run like any other, so it is offered, checked, retired and deleted by the code that was there. It serves the same job, the next one and a store's append. |

The two do not overlap. If a store is to be filled after the commit, the remaining runs are left to it.

The holder of a spare run cannot see whether the file has changed. So a later job takes one only of a file that has a hash, and only while a maker is missing. With all makers there, a
changed file still fails the job.

## Which runs go first

The job adds up, for each rack and each other holder, the input that unfinished waves need and that has no copy, and divides it by that holder's speed. It copies from the largest of these, down to what it tolerates:
2 s, 0.5% of the job, or a tenth of the time that is left. At full size that is 1.0 TB during the night.

The lab's `congested` has a far narrower switch, which could carry 72 of its 385 MB of pileups in half of the slots. These are eight seeds of `simulate lab-rack-loss`, which has no uplinks.

| tolerated part of the time left | share of the slots | undisturbed, mean | with a rack lost ÷ that | MB copied |
|---|---|---|---|---|
| no spare runs | | 26.49 s | 1.12 to 1.59 | 0 |
| a quarter | half | 26.51 s | 1.10 to 1.40 | 15 to 35 |
| **a tenth** | **half** | 26.51 s | 1.08 to 1.31 | 24 to 39 |
| a tenth | three quarters | 26.50 s | 1.09 to 1.29 | 32 to 45 |

Three of the eight stay over the target of 1.2. In those, 1.8 to 2.3 GB of input is needed again, which is about all that the rack had mapped: the last workers start only 4 s earlier, and waves wait for them. Ranking by single workers
in place of racks, and taking a worker that has yet to start for an average one, gave 1.41 and 1.40 where this gave 1.29 and 1.31.

**On real processes both targets are missed.** On a quiet 32-core machine, `rack-loss` gave 1.37, 1.29 and 1.27 with three seeds, and `congested-loss-late` 1.07 and 1.10 with two, against 1.08 to 1.11 on an earlier build. No wave
was finished at the moment of any of these losses, so each rack's was like the simulator's worst. Undisturbed, `congested` took 27.1 and 27.0 s. With another seed it had taken 26.6 to 27.6 s before, so these runs show no cost, but could not show one of 1%.
`rack-loss` was not timed without spare runs.

## What each change gains

These are seconds added to the night on 100 workers (`--workers 100`), with seeds 1 and 2. Each column but the first two leaves one thing out.

| | before | with all | no spare runs | [no waiting](returning-workers.md) | [no checkpoint](checkpoints.md) |
|---|---|---|---|---|---|
| a worker lost at 95% | 296, 34 | 9, 5 | 328, 38 | 9, 5 | |
| one at 90%, and the leader 30 s later | 297, 262 | 19, 13 | 289, 12 | | 105, 196 |
| a rack lost at 95% | 310, 239 | 55, 55 | 331, 246 | 56, 55 | |
| a rack cut off for 10 s | 50, 37 | 4, 4 | 3, 0 | 7, 6 | |

A second night without one worker took 399 and 314 s before, and 148 and 146 s after. With all workers it takes 142 and 148 s. [The later table](figures-at-9f91f8c7.md#what-a-failure-costs) has the figures at full size.

## What it costs

The undisturbed night at full size took 1,428 and 1,422 s with spare runs, and 1,427 and 1,422 s without. The simulator charges a copy its slot and its ports, and not its receiver's disk or the encryption.
A fifth of the pileups is 1.7% of the bytes that the night reads.

## Checks

The simulator has a variation with adopted files, kept runs, rolling restarts and more losses. In 500 seeds a spare run served its own job 2,779 times and a later one 4,057 times, and was refused for lack of room 142 times.
A kept run stood for a lost split 258 times, where another wave had read the original.

**Not done.** A spare run that is lost is not made again. They are spread so thinly that a second loss costs little, and what is then mapped again gets new copies. A new leader does not know which runs had yet to be sent.

## Copying more, and earlier

**Where the seconds go.** We traced `rack-loss` twice on real processes, on a machine so busy that only the proportions count. The leader saw each worker leave as it was killed. No wave was finished, so 2.0 GB was mapped
again. That ended 9.9 and 11.4 s after the last loss, and the delivery came 2.1 and 3.3 s later. In the last third of the mapping only about a dozen heirs were at work. The wait for the lost workers is 0.4 s at most.

**The floor.** The remaining workers read about 570 MB/s, so 2 GB would take them 3.5 s if it were spread evenly, which gives 1.13. But each file has one heir, and a port carries under a tenth of what a disk reads. So the bottleneck is the heir
that is worst off, and only copies made beforehand help it. The switch is nearly idle for the first 20 s, and yet just 29 MB were copied: the first stage always had a few bytes queued, and any queued byte stopped the copies.

These are twelve seeds of `simulate lab-rack-loss`, which now has the benchmark's uplinks. Undisturbed it takes 26.3 s.

| | mean | worst | MB copied |
|---|---|---|---|
| as above | 32.2 s | 41.7 s | 28 |
| A: an heir's rank counts what is yet to be mapped | 31.6 s | 40.6 s | 27 |
| B: until the first wave closes, copies go beside the job's transfers, in three quarters of the slots | 30.5 s | 36.5 s | 56 |
| **A and B** | 30.2 s | 35.3 s | 55 |
| those, and an heir is served before it is over what is tolerated | 30.1 s | 33.9 s | 61 |
| the same in half of the slots, and in all | 30.9, 29.9 s | 34.9, 34.8 s | 43, 78 |
| the same in three quarters, at all times and whatever is queued | 31.5 s | 34.1 s | 76 |
| A and B, and parts are copied as urgently as segments are sent | 30.0 s | 33.1 s | 55 |

Copies that go on while the waves run delay those, so more input is needed again. The gains beyond A and B are too small for twelve seeds to tell from chance, and were left out.

Over 24 seeds the ratio fell from 1.24 to 1.17 on average, and from 1.57 to 1.33 at worst. **A good third of the seeds still miss 1.2.** The undisturbed job takes 26.32 s against 26.30 s. The customer's night now copies 1.6 TB, where it
copied 1.0.

**One lost worker gains nothing.** `lab-congested-loss-late` gives 1.049 on average against 1.041, and 1.08 at worst either way. Only some 55 MB is mapped again, which is mostly below what is worth a copy. The maps end 1.1 s later, of which
0.3 s is the wait for a broken connection, and the target allows 1.3 s. In a real run one heir mapped alone for the last second or more. A lost split must be mapped again whole, by its one heir. We tried nothing further there.

At full size, with seed 1, the undisturbed night took 1,401 s. A lost worker added 10 s, a worker and then the leader 5 s, a lost rack 51 s, a cut rack 2 s and a rolling restart 84 s. The second night without one worker took 142 s.
That build had other changes too, so these show only that the targets still hold.
