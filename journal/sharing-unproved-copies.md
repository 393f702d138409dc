# Sharing copies that are not yet proved equal

**The problem.** On 240 machines of one core, `run --adopt` took 158 s where mapping needs 37, and mapped 800 GB of its 1.29 TB again without any fault.
[The first design](first-night.md) tied each file to one copy. With all workers up, each begins all of its files for the first wave, so every file was tied within seconds.
The only way to help a slow worker was then to begin a whole file again, and that threw away every map output with a split of it.

That design had a reason when a job could commit on one unproved copy. It lost that reason when [jobs began to wait for the comparison](bugs/first-night-commits-before-copies-are-compared.md).

## What may be mixed

| option | verdict |
|---|---|
| Keep the ties, and never restart a file for speed. | 47 to 49 s in a model in which the adopted night takes 38. The files' sizes still decide who ends last. |
| Prove the copies of a slow worker's files on demand, and share those. | It needs the planner and a second policy beside it. Not built. |
| Hash all copies first, beside the first maps. | Each byte that is mapped is read twice, so a night that its disks limit reads three times its input in place of two. Not built. |
| **Let all holders map a file, and commit only when every copy that was read has the file's hash.** | Chosen. |

Each map output remembers the copy of each split that was read before its hash. The commit looks at those records themselves, and at no summary of them.
The rule is stricter than it need be, since it also refuses a job that has read only one unproved copy. But a copy that was mapped whole has its hash anyway, so that costs nothing, and
a base, a provenance and the catalog's list of readers now always mean the file's hash.

A copy that cannot be proved has its map outputs invalidated: it was touched, its worker is lost, or that gives no hash for 30 s. This waits until another copy can be read, since the work may otherwise be all there is.

Three places could have let a mixture through.

- **Recomputing.** The waves that have read a lost map output count as having read its replacements. They would have kept the records of the lost copy, while nothing in the job named it any more. So an output with an unproved split is invalidated, and never recomputed.
- **Remote reads.** A helper gets a file's header and its split in separate transfers. An attempt now takes all of its ranges from copies of one content.
- **The checkpoint** named one content for a whole file. It now names each split's, so a new leader awaits the same proofs.

Kept runs needed no rule, since each is of one split and is filed under its own copy. A cohort store reads only proved copies. Parts that are written ahead stay hidden until the commit.

**What stays.** Files of shared storage that are [mapped ahead](old-and-new-files.md) of their adoption are still tied to one reader, by the old planner. There the tie is the point: one worker hashes the file as it maps it,
and the storage is read once. Such a step has at most 4,096 files.

## Hashing beside the maps

A worker hashes what it maps. Whenever a split begins, the leader tells the other holders to hash that range. So each copy is read once, at the pace of the maps, and the last hash comes with the last split.
Orders may be lost, since the job still asks for whatever is missing once its input is mapped.

We expected BLAKE3 to be the cost. It is the smallest part. These are CPU seconds for each GB, in three runs of a small program over 512 MiB on one core of a busy virtual machine (EPYC with AVX-512, ext4):

| | |
|---|---|
| BLAKE3 alone, in chunks of 64 KiB | 0.21 |
| Reading from the page cache, and hashing | 0.57 to 0.65 |
| Reading from the disk through the page cache, and hashing | 1.06 to 1.70 (six runs) |
| With `O_DIRECT`, 256 KiB at a time | 0.43 to 0.58 |
| **With `O_DIRECT`, 1 MiB at a time** | **0.34 to 0.39** |
| With `O_DIRECT`, 4 MiB at a time | 0.35 to 0.43 |
| Passing the bytes through a socket | 0.25 to 0.26 |

So these ranges are read past the cache, unless a probe finds them in it or the file system cannot tell. For the 5.4 GB that each of the 240 machines only hashes, we expected 2 s of its core in place of 6 to 9.
The maps of an unproved copy still read through their worker's socket, which keeps the hash out of the hands of a job's code. By the last line that should cost 1.4 s there.

## Figures

Simulated on 24 machines of one core (`simulate machines-240-lazy --alone --workers 24`, seed 1), where mapping needs 34.3 s:

| | delivered | mapped again, of 129 GB |
|---|---|---|
| Files tied to one copy | 121.5 s | 98 GB |
| Shared, and hashed beside the maps | 39.0 s | none |
| Adopted beforehand | 38.9 s | none |

On 240 real machines, in one run each. They were slower than those of the first measurement. The last four columns are the median machine's.

| | delivered | the maps ended | mapped again | user CPU | system CPU | idle | read from its disk |
|---|---|---|---|---|---|---|---|
| `run --adopt` | 82.7 s | 75.1 s | none | 47.0 s | 19.7 s | 11.2 s | 10.7 GB |
| `data adopt` | 25.4 s | | | 2.6 s | 9.4 s | 11.6 s | 10.5 GB |
| The job after that | 61.1 s | 53.1 s | none | 42.5 s | 6.5 s | 9.0 s | 5.9 GB |

So nothing is undone, each copy is read once, and no hashing is left after the maps. But the night is only 4 s shorter than the two steps together, and misses its target.

**What stands in the way is 13 s of system time** beyond that of the adopted job, where the small program above predicts about 2. The simulator charges what that program measured, and so is too hopeful.
We have no profile from those machines. The suspects are the maps' reads through the worker's socket, which on one core switch processes for each read, and direct reads that cost more there than here.
A profile of one such worker is the next step.

## What it costs

- A copy is proved only when the last of its ranges is handed out, which in a job with waves is near the end. A holder that is lost before then takes with it the waves that have read its splits, as it did before.
  Comparing each split's chunks as it is mapped would keep those. That is not built.
- A map output with an unproved split is no longer recomputed, even if its holder is only restarting.
- Hashes that nobody waits for reach the catalog up to a millisecond later for each file of the data set, since each such step goes over all of them.
- The leader sends one more order for each split and further copy, in a message to each worker every 250 ms at most.
