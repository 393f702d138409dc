# A first count, and a night in one pass

Three figures had missed their targets: the first count of `growing-cohort`, its night on 100,000, and the simulated night of a biobank. All three still do, by the margins below.

## The first count

It took 116 to 120 s for 30,000 files, [where 9f91f8c7 took 67 to 72](against-9f91f8c7.md). The target is 34 s.

A file has 22.0 kB of pileups and 18.8 kB in the ledger. Both cross the switch twice before the commit, and the ledger's bytes all enter one port and leave it again. That port could work in only one
direction at a time, since a round shuffled, wrote and copied in turn, and the next began only then.

| The least time for 30,000, calculated at 11.8 MB/s a slot | Seconds |
|---|---|
| The pileups alone, twice through four slots | 27 |
| Pileups and ledger | 49 |
| The ledger's copy through one port | 48 |
| That port in one direction at a time | 90 |

So **34 s is out of reach with records of this size.** They would have to shrink to a quarter, and [halving them](same-reads-twice.md#samples-of-reads-and-the-leader) already missed copies.

**Built.** Up to eight rounds overlap. Their transfers go oldest first, since the slot table otherwise prefers the flow that has had least, and all would end together. Third copies wait for up to two minutes while a night goes on appending.
A round takes files of every holder, and the next begins when three quarters of it are mapped. On 395 machines, rounds of neighbouring names had left a third of them without work. That run has not been repeated.

| One run each, on 32 cores | |
|---|---|
| 30,000 samples of 40 kb | **Not measured to its end.** 27,000 were committed after 74 s, on a disturbed host, and the run was stopped before it printed its figures. That rate would give a little over 80 s. |
| 100,000 samples of 5 kb | 141 s, for 4.7 GB with the third copies |

If that estimate holds, most of the regression is mended, but not all of it. With four rounds on slow ports, the ledger's port was full in most seconds, and the switch then had two or three of its four slots busy. The changes were not timed apart.

| What stands in the way | |
|---|---|
| The ledger's one port | Its two first homes both need every record, so taking turns as the reducer gains nothing. Records in the other ranges would need a further step in each night that has a top-up lane. Not built. |
| The record's size | Packing it without loss would save about 30%, by a count of its fields. Not built. |

## A night in one pass

`simulate biobank-night` took 117 s, of which the adoption had 78. Its step now shuffles what it maps, and passes the segments on to each range's second home. The night takes the step over, and both homes write the batch.

Writing the batch during the adoption would hide that too. But each blob has its members' identities, which need the files' hashes, and is labelled with lanes that exist only after the edit.

| Each on top of the last | Delivered after, in seconds |
|---|---|
| Before, not charged | 116.9 |
| The night takes the shuffle over | 107.6 |
| Two faults that this showed are mended; 10,000 old samples | 101.1 |
| The second copy is computed, and an append is charged 340 MB/s in place of 170; charged | **96.1**, against a target of 95 |
| The same on 500,000 | 100.9, or 1.05 times as long |

One fault was the leader's. It took a worker's share of the file server for the speed of its disk. Once the first copies showed other disks to be fast, healthy reducers counted as sick, and a third of the segments were sent again.
The other was the simulator's: its store had no index, so one was built during the night, and was modelled as large as the pileups.

**Part of the gain is therefore the model's, and not the product's:** the index that the store now starts with, and the halved charge for an append. Neither was timed apart from the changes in its row.
The 170 MB/s had been a lower bound. The example `time_append` gives 355 to 384 MB/s in a release build, on one thread, from the page cache into the page cache and without a sync. The same change raised a record of the ledger from 12 to 19 kB.

| Where the 96.1 s go; reading the files needs 75 | Seconds |
|---|---|
| The adoption, which waits for the storage | 78.4 |
| Two appends one after the other, the review and the sums | 9.9 |
| The delivery, whose modelled 224 GB are written once and read twice | 7.8 |

The second home waits for the first one's hash, since a blob's number must never stand for two contents. An append on several threads would save up to 5 s.
A night with a sample sheet, or one that begins over two minutes after its adoption, still shuffles its kept runs. The simulator does not charge rows that come from errors, and no task's memory was measured at 500,000.

## A night on 100,000

A profile at 30,000 showed the `statx` calls, the scan of the old keys, and three tables of every label. The review now keeps only the members whose labels may have changed. It scans on all of its worker's threads, behind a filter of two bits.

| `growing-cohort --large 100000 --genome-size 5000`, one run | 1,000 | 100,000 | Ratio |
|---|---|---|---|
| From the edit until the changes are delivered, seconds | 0.55 | 1.23 | **2.2**, against a target of 1.3 |
| The job alone | 0.29 | 0.45 | 1.6 |
| Its review and sums | 0.03 | 0.17 | |
| The edit and the delivery | 0.27 | 0.78 | 2.9 |
| CPU seconds, until the cluster rests | 2.1 | 11.9 | **5.6** |
| The leader's share of those | 0.2 | 3.2 | |

The genome has an eighth of the benchmark's length, so the new files cost less, and the ratios are higher than they would be there. The answers were right.

Most of the growth now lies outside the job, and **has not been traced.** The leader's periodic look at all adopted copies is a suspect for the CPU time. The `statx` calls need about 0.9 CPU seconds, by the profile at 30,000.
A sheet is still matched against every file, and the index of version 7's batches is still made in each night.

## What keeps these figures

No clock decides these tests. `costs` in `variants` bounds the bytes of a new file, and those that a review reads of an old one. `biobank` in `sim` bounds the leader's messages for old files,
the bytes that cross and the wait for the switch, and demands that rounds overlap. `old_files` counts the system calls. The variation `rounds` puts overlapping rounds, the take-over and the computed copy through faults. `untidy::taken_over` in `sluice` changes the data set or the options between an adoption and its night.
