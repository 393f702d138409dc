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

By that estimate, most of the regression was then mended, but not all of it. With four rounds on slow ports, the ledger's port was full in most seconds, and the switch then had two or three of its four slots busy. The changes were not timed apart.

### Fewer bytes through the ledger's ports

| A file's bytes | At 33f73e0a | Now |
|---|---|---|
| Pileups, in the batch | 22,000 | 22,000 |
| The ledger, in the batch | 18,800 | 15,600 |
| of which the sample of reads | 5,700 | 4,000 |
| the sketch and the anchors | 9,900, by the difference | 5,300 and 3,100 |
| the index, the sums and the notes, by the difference | 3,200 | 3,200 |
| **Shuffled**, in runs of 4,000 files | 36,000 | 34,100 |
| **Sent for the second copies** | 42,300 | 35,900 |
| The least time for 30,000, through four slots of 11.8 MB/s | 50 s | **44 s** |

The sample, the sketch and the anchors are packed without loss (`read_sample/packing.rs`), so every verdict is what it was. We had guessed that this would save 30% of a record, and it saves 17%. The rest is hashes.

The full cohort needs 20 GB, so the steady state was timed on a model of it: 4,000 files, with rounds and ports that were both 7.5 times smaller. That has the same 30 rounds and the same least time.
It understates the review, the sums and the delivery, which grow with the files. These are single runs of a lightly optimized build on a busy host. Every answer that we looked at was right. 33f73e0a was not run on the model, and **the full size has not been timed here.**

| Each on top of the last that was kept | MB shuffled | MB for copies | Committed after, s |
|---|---|---|---|
| Packed records, and third copies that wait for the commit | 160 | 157 | 62.1 |
| A small file is mapped in one split | 136 | 156 | 60.5 |
| Later rounds keep off the ports of an earlier one's last copies (not kept) | 136 | 156 | 63.1 |
| The same, and a round's copies need not wait for its segments (not kept) | 136 | 156 | 62.7 |
| The ledger's second home computes its copy, from segments that the mappers send again (not kept) | 136 | 143 | 56.9 |
| **The same, from segments that the reducer sends on** | 136 | 143 | **53.0** |

The fifth row is the commit "Have the ledger's second home compute its copy of a large round". Its second home happened to have more of the other ranges, so the last two rows may be nearer than they seem. The last is the simpler.

- **Third copies** began as soon as the last round ended, and took the ports that the copies of the sums needed. With 4,000 files at the full rate, those copies took 4.0 s, and now take 0.01 s. Packing alone took that run's bytes from 313 to 293 MB.
- **Splits.** Each piece of a file that is flushed by itself sends a whole record. Slow ports or a busy host made splits smaller than the files, and the ledger's segments half as large again. On a quiet host at the full rate this should gain little.
- **The computed copy** leaves the index at home. Before it, a round took 1.8 to 2.0 s: 1.3 s for the ledger's blob, and then 0.5 to 0.7 s in which its two ports did their other work. In the last 12 s, about two slots were busy.

| Where the model's 53 s go | Seconds |
|---|---|
| The bytes, with all four slots full | 44.5 |
| The first four seconds, with 2.4 slots busy | 1.6 |
| The next 44, with 3.7 busy | 3.1 |
| The last round's ledger, the review and the sums | 3.8 |

So the switch is now the limit, and the ledger's second home receives for about 80% of the time. **34 s would need the ledger to shrink to a third of what it now is,** which only a loss of refusals could give.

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

Most of the growth now lies outside the job, and [has since been traced](what-grew-with-the-cohort.md). The leader's periodic look at all adopted copies is a suspect for the CPU time. The `statx` calls need about 0.9 CPU seconds, by the profile at 30,000.
A sheet is still matched against every file, and the index of version 7's batches is still made in each night.

## What keeps these figures

No clock decides these tests. `costs` in `variants` bounds the bytes of a new file and of each thing that is drawn of its reads, at two sizes, and those that a review reads of an old one. `biobank` in `sim` bounds the leader's messages for old files,
the bytes that cross and the wait for the switch, and demands that rounds overlap and that no third copy comes before the commit. It also bounds a first count's transfers, events and crossings for each file, at two sizes. `old_files` counts the system calls. The variation `rounds` puts overlapping rounds, the take-over and the computed copy through faults. `untidy::taken_over` in `sluice` changes the data set or the options between an adoption and its night.
