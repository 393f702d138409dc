# What a night does with its files

A night should read each new byte once, and do next to nothing for an old file. It did neither, and a file on shared storage depended on three workers.

## The problem

| At `9f91f8c7` | How we knew |
|---|---|
| Every holder opened every old file twice, in 161 system calls, after the append. That was 73% of a night's CPU time on 30,000 files. The leader listed all copies for it. | a profile of `growing-cohort` |
| Every edit had the leader go over all copies once more, to ask whether they were sound. An adoption of named files read all of their folder, on every worker. | the code, and a profile of a night on 20,000 files |
| A file on shared storage was recorded on three workers. Their loss failed a night that all others could read, and a rack that was down had a third of the cohort copied into stand-ins. | an independent test of failures |
| A new file was read for its hash, and then again to map it. | `biobank-night-uncached` |
| `simulate biobank-night` took 5,260 s. Simulated workers reported no progress in hashing, and were struck off. No test ran it. | running it |

**The rooflines.** Only a look at each file can show that it was rewritten, so the least is one `statx` for each distinct copy. That took 1.8 µs on a local disk, which is 0.36 CPU seconds for
100,000 files in two copies. The new files' 7.5 TB take 75 s at 100 GB/s.

## Old files

| Option | |
|---|---|
| Ask by name as before, but with one `statx`. | The leader would still send 200 bytes for each copy, every night. |
| Cut each worker's list into chunks with digests, and send the chunks that differ. | By serial number, a night's withdrawals resend thousands of entries. By the hash of the name, every chunk changes. |
| Let the leader remember what it has sent to whom. | That is more state to lose with a leader, and a mistake in it would hide a file. |
| One digest for each list, and a log of its latest changes in the catalog's index. | Chosen. A worker says which digest it has, and gets the changes since. It looks only if it then has the right digest. |

The older check, which asks about each file by name, remains for the few files that the lists do not settle, and for jobs that may read all files anyway.

With 20,000 files in three copies, the `statx` calls were 19% of a night's CPU time, and no function of the leader that goes over files showed in the profile. That is one run of a lightly optimized build on a busy machine.
On such a build and machine, one run of `growing-cohort --genome-size 4000` took 1.41 times as long on 30,000 as on 1,000, and 1.43 times the CPU (3.0 s against 2.1). That includes the new review and the stacked sums.
The target is 1.3 at `--large 100000`, which has not been run. One test counts the calls on old files at two sizes, and another the bytes of the leader's questions.

**What failed.** The first version dropped what the lists had found whenever a night had to ask by name too. If the worker that was then asked lacked the mount, the rewritten file went unnoticed.
One of the first 1,000 seeds of the new variation `shared-cohort` found that.

**Not done.** A job with a sample sheet still has the leader match every file against the sheet. The look at all copies on workers' disks [no longer opens them](what-grew-with-the-cohort.md#vouching).

## Shared storage

To take a file for shared wrongly would let a drain end while the only copy lies on that machine. So several machines must have found it, or `--shared` must be given for a file that is on no local disk.
Machines that were made from one image have equal stamps, and are now told apart by their disks.

A worker needs the hashes of a file's chunks to check a range of it. They are 7 MB for a genome.

| Where they could lie | |
|---|---|
| In a blob of the catalog | That would be 100,000 more blobs to own, repair and erase, for what any worker can make again. |
| As sixteen coarse hashes in the catalog | A reader would have to hash a gigabyte before it could map any of it. |
| With the hasher and two next readers, unrepaired | Chosen. Any other worker hashes the file first, which for a genome takes 9 s (calculated). |

So a lost hasher's files go to about as many workers as it had files, and not to all.

## One pass

`data add` confirms only hashed files, so the mapping has to move into it. Nearly all of that was there: a first night hashes an unproved copy as it maps it, and its kept runs are found again once
the copy is proved. The adoption now runs such a map before its hashing, which then finds nothing left to read. Nothing new decides whether a run counts.

We did not run the append itself during the adoption. That would hide the shuffle too, but a batch's blobs are labelled with lanes that exist only once the edit is committed, and erasure rests on those labels.

| `simulate`, one seed, in seconds from the `data add` on | committed | delivered |
|---|---|---|
| `biobank-night-uncached`, which reads the files twice | 193 | 200 |
| `biobank-night` | 109 | 117 |
| the same with `--charged`, lightly optimized, on a busy machine | 110 | 118 |
| the same with `--samples 500000`, not charged | 113 | 121 |

So one pass gains 84 s by itself, and **the target of 95 s is missed.** The adoption takes 78 s, the job 31 and the delivery 8. [The shuffle has since moved](first-count.md#a-night-in-one-pass) behind the adoption's maps.
The simulator charges 2 GB of pileups a genome and 76 GB of sums. It assumes local disks of 2 GB/s, 0.5 ms for a `statx` on shared storage, sums that scale with their threads, and a review that scans keys as fast as an append writes.
It leaves out the erasure, which follows the delivery, and rows that come from errors. A first model gave the review an output as large as the ledger, and so a night on 500,000 took 255 s.

## What a review found

- A hard link to a shared file was counted twice if another worker hashed it. Files had been compared only on one machine, and the further holders had always supplied one.
- A stand-in is tied to a worker and a path. If its file was adopted again as shared under others, it went before the file had been read.
- A plain `statx` may be answered from an NFS client's cache for a minute, which the earlier `open` never was. It now has `AT_STATX_FORCE_SYNC`. This follows from the manual, and was not tried on NFS.
- `--copies 2` did nothing for a shared file, and is now refused. To honour it would copy the cohort onto the workers, and to count each mount as a copy would be untrue.

## A pause of the storage

The leader struck off a hasher that was silent for 30 s, if another worker had found its files. A pause of the storage would so leave all files to the few that had finished, just as in the simulator.
If most workers stall together, they are now waited for up to `--input-timeout`.
