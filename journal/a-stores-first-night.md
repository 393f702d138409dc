# A store's first night on 240 machines

## The problem

240 machines of one core, with 29 slots, counted 1.29 TB in 5,760 files into an empty cohort store and delivered the changes. That took 123 s, where the maps took 33. The target was 67 s.
The night may not answer first and fill the store later: when it has ended, its user may archive her files.

| Where the time went | Seconds | Why |
|---|---|---|
| The shuffle, 41 GB | 56 | Six rounds made 120,000 transfers of 335 kB. Each needs 5 ms, and held its slot for 11 to 18. |
| The second copies, 62 GB | 35 | They give way to the shuffle, and so came after it. |
| The sums | 11 | The reference of 18 Mb had 76 ranges, so a third of the machines worked. |
| The delivery, 3.4 GB | 21 | The same machines rendered it, and six machines of S3 took it in. |

**Why 62 GB for 41?** A batch adds almost nothing to its records. But segments are compressed in blocks, and this input had each person under twelve names on one machine. So the shuffle was small by an accident of the test.
Distinct people send about 62 GB both times. [A pileup's code](pileups.md#what-was-left-to-save) is within 4% of its entropy, so a tighter one was not tried.

## The limit

One transfer carried 64 MB/s there, so the switch carries 1.86 GB/s. Every record must reach two racks.

| Calculated, in seconds | This input | Distinct people |
|---|---|---|
| Two crossings, in long transfers | 44 | 67 |
| The sums, if every machine helps | 4 | 4 |
| Rendering, likewise | 3 | 3 |
| Six machines of S3 at 64 MB/s | 9 | 9 |
| One after the other | **60** | **83** |

## The design

A step is *thin* if the cluster has over 32 workers, and each has at most 8 GiB of its input (`coordinator/src/job/cohort/thin.rs`). Other steps are as they were.

- **A round has up to 32 files for each worker,** and 8,192 at most. A mapper's segments for one reducer can then wait together, and cross in one transfer. Those of two rounds cannot.
- **The receiver forwards the segments** to the second home every three seconds, and that computes its copy, [as after an adoption](first-count.md#a-night-in-one-pass). The switch has work while the maps run, so they flush less often.
- **One home receives for its whole set.** [Homes come in sets of three](homes.md), which take turns at being a range's first. The first home gets the second copy, and makes the sums. There are still two receivers for each slot.
- **A small reference got three times as many ranges,** here 223. That was built, is in the figures below, and [was taken out again](#why-the-ranges-stay).

## What each change gains

These are single runs of `simulate machines-240-store`, seed 1, before any change to the cost of a single transfer. The model's batches are 1.5 times their segments, and its storage is as slow as that S3.
It gives 94.5 and 114.4 s for the old night, which really took 101 and 123.

| | Committed, s | Delivered, s | Transfers of the shuffle | GB of copies |
|---|---|---|---|---|
| Before | 94.5 | 114.4 | 138,000 | 63 |
| Only one round | 99.3 | 119.1 | 107,000 | 63 |
| Only 223 ranges | 106.5 | 119.8 | 351,000 | 63 |
| One round, forwarded | 81.8 | 101.8 | 92,000 | 42 |
| That with 223 ranges | 85.2 | 98.5 | 139,000 | 42 |
| One round, 223 ranges and one receiver for each set, not forwarded | 85.0 | 98.2 | 112,000 | 63 |
| **All four** | **71.1** | **84.3** | 93,000 | 42 |
| Distinct people, before | 103.6 | 123.5 | 131,000 | 63 |
| **Distinct people, all four** | **92.1** | **105.3** | 86,000 | 63 |

So one round and more ranges each lose by themselves, and **12 of the 30 s are owed to the repeated people.** The model does not compress a larger flush better, which on that input the real one will.

## What was tried and dropped

We had guessed that a single round would need two or three flushes of each worker. It has six, since early transfers are short whatever is done.

| On top of all four | Delivered, s | Transfers |
|---|---|---|
| An idle slot calls for no flush while much is queued | 82.7 | 79,000 |
| That, and forwarding every second | 82.4 | 82,000 |
| A worker waits 0.6 of the time that it has worked between flushes | 83.4 | 82,000 |
| It flushes once after 3 s, and then hardly until it is done | 99.2 | 39,000 |

The first three gain 2% at most, for a rule of their own. The last has long transfers, and an idle switch while the maps run.

## What it costs

- **An ordinary night.** Sixty files into an empty store on those machines take 2.7 s in place of 2.6, and 10,800 transfers in place of 6,200 (simulated). Each makes three times as many blobs, though fewer than with a human genome.
  `growing-cohort` has 16 workers and 14 ranges, and a biobank's night has 30 GB for each worker, so neither has a thin step or other ranges. With other options, [it does](#on-one-host).
- **Folders and stores of two releases.** Each keeps its ranges, and an export or an import gives them to what it creates. But two that were made apart, one by each release, cannot exchange batches if their reference has 0.8 to 200 Mb.
- **An erasure** rewrites its member's batch, which may now have 8,192 members in place of 1,024. That is about 350 MB for each worker at most.
- **The second home writes the batch itself,** at about 340 MB/s of one core, and holds its segments until the round ends. A round is thin only if the disks could take its input once more.
- **Memory.** An append held the ledger's records of all its files, 19 kB each. They now wait on the disk beyond an eighth of the task's memory. Their index, of about 4 kB a file, is still held whole.
- **A new leader** shuffles the whole round again, from the kept runs.

## On one host

`growing-cohort` ran in turn with the commit before these changes, on 32 cores that ran nothing else. Every answer was right, and the slots held.

| Seconds | Before | After |
|---|---|---|
| **Thin steps:** `--workers 64 --slots 4 --samples 2000 --genome-size 150000`, the first count | 12.2, 11.5, 11.8 | 12.4, 11.0, 10.8 |
| Its next night | 1.30, 1.16, 1.55 | 1.24, 1.17, 1.13 |
| **More ranges,** 89 for 47: `--samples 120 --new-samples 4 --genome-size 3000000`, the first count | 10.1, 10.4 | 10.3, 10.1, 10.5 |
| Its next night | 1.07, 1.00 | **1.27, 1.20, 1.29** |

One earlier run of the second kind also had to generate the cohort, and ran out of time. So **more ranges cost a small cluster a fifth of a short night,** and gain it nothing. They should follow the size of the cluster, but only the job's code can divide a reference, and it runs before the leader is asked.

By hand, a folder and a cluster's store of 1.5 Mb were made by the earlier commit, with 46 ranges. The new program, which would choose 63, added a file to each, exported the store to its old mirror and to a new folder, and imported the old folder.
The three folders' changes were those of a new folder, and the two stores' tables were the same. No suite repeats this.

## On 240 machines

This is one run, together with the changes to small transfers. **These machines were slower than the first run's,** so only the time after the maps can be compared.

| | Before | After |
|---|---|---|
| The maps had ended, s | 33 | 48 |
| From then until the commit, s | 68 | 39 |
| The delivery, s | 21 | **27** |
| In all, s | 123 | 115 |
| GB shuffled, and for copies | 41, 62 | 27, 28 |
| Transfers of the shuffle | about 120,000 | 112,000 |
| Machines that made sums | 77 | 217 |

The larger flushes compressed the repeated people better still, which distinct people would not allow. So the transfers were no longer than before, at 240 kB.

The account gives 21 s after the maps to full slots, 7 s to one slow port, and 12 s to waiting for two machines' tasks. **The delivery did not gain,** although three times as many machines rendered it, and the model says 13 s. The client reported nothing moved for its first 17 s.
That has not been traced. A step ends with its slowest machine, and the formats of a delivery are rendered and written one after another, so those are the first suspects.

## Why the ranges stay

More ranges gave the simulated night 17 of its 30 s, since a home can gather only if there are enough ranges. But a human reference has that many already, so only this test's reference of 18 Mb gained, and only once.
Every later night of a small cluster paid a fifth more, the real delivery was no faster, and stores and folders of two releases could no longer exchange files. So `grid` is as it was. Commit dcc406dc has the other design.
With its 76 ranges this night is the row "One round, forwarded".

## What stands in the way of 67 s

| The simulated 84 s | Seconds |
|---|---|
| 83 GB at 64 MB/s a slot | 45 |
| The fixed cost of 93,000 transfers, the start, and writing the batches | 20 |
| The review, the sums and their copies | 6 |
| Rendering, and then S3 | 13 |

The last 19 s could hide behind the forwarding only if some ranges were summed and delivered before others had their batch. A version's review needs the committed ledger, and an append commits all ranges at once, so that is another design.
Delivering during the version's step would gain little: each machine has one range, and all end within a second of the commit.

## What keeps these figures

`biobank` in `sim` runs the night on 48 workers. It bounds the transfers for each mapper and range and the bytes of the copies, and demands that nearly all workers make sums. The variation `thin-rounds` puts such rounds through faults.
