# A delivery with no single port in it

All figures are from a 32-core machine that was very busy (load 50 to 200). The old program is the release build of `43c42085`, and
the new one was built with little optimization. Runs alternate, and every answer was checked.

## The problem

Since [a lost write left a hole](bugs/delivery-with-a-hole.md), the client read every file back before it published. For 250 GB
through 1 Gbit/s that is 2,000 s. Writing and reading those bytes once each, on storage of 100 GB/s, needs 5 s. The lab hid this, because its
client read shared storage at the host's speed. `bench slow-client` limits that to the client's port.

The read-back was not the only read. The client also hashed each file of up to 64 MiB for its mark, which for Parquet or for shards can be
the whole output again.

## The options

| option | verdict |
|---|---|
| The writer reads its own range back. | It sees its own overlay, so this misses the very bug. Not built. |
| The client asks for a round of checks after all writes. | Simple, but nothing overlaps, and the slowest write holds up every check. It serves only for a takeover. |
| **The leader has another machine read each part as soon as it is written.** | Chosen. A part that two machines miss is written again by another holder. |

Another worker's word alone would catch less than the client did, in two ways. All workers may share one wrong view. And on NFS a neighbour's later write
may be widened over the end of a part that was already checked. Both show at a part's ends, so the reader reports a hash of 64 bytes at each, and
the client compares those after the last write. If they differ or are all zeros, it reads that part whole. What is no longer caught is
damage in the middle of a part between its check and the publication.

A mark's hash could not be put together from parts that begin anywhere. A CRC can, so marks are now CRC-64, which each reader reports. It tells an edit
from no edit, and no more is asked of it. Old marks are still read. Listing the parts' lengths in the mark would have kept the hash, but not fitted an attribute.

`bench slow-client --workers 16 --map-time 10s --untimed`, with a VCF of 2.8 MB and ports of 5 Mbit/s:

| | from the commit until it is delivered, s | bytes that the client read |
|---|---|---|
| old | 9.17, 9.11, 9.07 | 5.6 MB |
| new | 0.38, 0.34, 0.34 | 5 to 8 kB |

The two changes were not timed apart. Each saves one reading of the file, which is 4.5 s here. The workers now read the output once, and if the storage is
behind the switch, that doubles a delivery's bytes in slots. The checks also double the leader's reports, each of which made it go over all of an export's tasks. It now looks only at that worker's.

## The slowest reader set the time

`second-night` came out 0.3 s slower than at `43c42085`, all of it after the commit. We suspected syncs in series. A trace of the client showed that they take 5 ms together, and that the time passes while the workers write and read back.
The lab's workers read at 1.7 to 7 MB/s, and they took turns. So each delivery waited for one of the slowest to read a whole part. At `43c42085` the client did that reading, at the host's speed.

Each part now goes to the worker that should be through with it first, by its speed at mapping and the bytes that it has been given.
These are from `bench second-night --workers 32 --untimed --seed 50917`, with 24 parts and optimized workers. The first two rows alternated, and the last was run afterwards, at a lower load.

| who reads back | writing and reading back on the first night, ms | on the second |
|---|---|---|
| the client, at `43c42085` (its reading is not in these figures, and is under 50 ms) | 124, 62, 47 | 35, 28, 34 |
| the workers in turn | 351, 346, 319 | 258, 325, 324 |
| the worker that ends first | 123, 110, 107 | 111, 108, 102 |

The 70 ms that are left are the price of not passing one port. A part is checked against one hash, so one machine reads all of it.

A tiny `fetch --format bcf` also started a thread for each core, only to learn their number. Without that the client takes 18 ms of CPU in place of 25, and ends after 35 ms in place of 37 (medians of 40).
The rest is a TLS handshake and two rounds to a holder, each of which starts an executor.

## S3

`scripts/time-s3-delivery.py` puts SeaweedFS behind a relay that adds 30 ms to each request and limits each connection. Eight workers of two threads deliver a VCF of 125 MB.
Its list of requests showed four gaps.

| gap | grows with | now |
|---|---|---|
| A part's chunks went one after another, on one connection. | the size of a part | Up to 16 go at once, within the thread's share of the memory. |
| The client deleted fragments ten at a time. | the number of parts | 128 go at once. |
| A part under 5 MiB passes the store three times. | nothing; a large output has few such parts | Unchanged, since [some stores want equal chunks](bugs/s3-chunks-differ-in-length.md). |
| Publishing takes 32 requests in a row, or 1 s. | nothing | Unchanged, since most of them fence off other commands. |

| shape | step | old, s | new, s |
|---|---|---|---|
| 8 parts, 5 MB/s a connection | uploading | 5.7, 5.6, 6.8 | 4.0, 3.3, 4.1 |
| 8 parts, 50 MB/s | uploading | 1.6, 1.4, 1.2 | 1.7, 1.0, 1.2 |
| 400 parts, 50 MB/s | uploading | 6.9, 7.4, 2.7 | 4.6, 5.6, 6.1 |
| 400 parts, 50 MB/s | publishing and clearing up | 2.2, 2.0, 1.8 | 1.5, 1.7, 2.0 |
| 96 parts, 50 MB/s | publishing and clearing up | 1.3, 1.4, 1.3 | 2.0, 1.5, 1.7 |

Only the first row shows a clear gain. Its floor is about 3 s: one chunk's time to upload, and up to two more to gather the chunks between parts. We had expected a gain at 50 MB/s too, but
there the noise is as large. **The deletions show no sure gain.** They are kept on arithmetic: 4,000 fragments at 30 ms take 12 s by tens, and 1 s by 128.
Rendering is in none of these figures. It took 4 to 9 s with the old build, and 4 to 20 s with the unoptimized one, but once 75 s, which we did not trace.

## Taking over from a killed client

| where the progress is kept | verdict |
|---|---|
| Nowhere: render again, and compare. | Rendering is most of the work, and the pieces of the index come from it. Not built. |
| In the catalog. | It would hold uploads' keys and a log entry for each part. Not built. |
| In the bucket. | Any machine could go on, but whoever reads the bucket would learn the keys. Not built. |
| **In a private log in the staging folder.** | Chosen. Its lock tells a dead client from a live one. |

A log is taken over only for the same parts, formats and shards, so the dead client's late writes can do no harm. If a try that has taken over fails, the command begins afresh once.

The test that overwrites a chunk failed now and then. We first blamed the parts' lengths and loosened it, which was wrong. SeaweedFS lists every write of a chunk, in no fixed order, and
the client believed the last one listed. It now writes a chunk again if the store lists two different ETags for it, and the test is as strict as it first was.

## Shards

Shards end where parts do, so that no part is rendered twice or cut. The client writes the header at the start of each, which for 200 shards is little.
A VCF's length is known only once it is rendered, and a version's summaries say little of it. So the refusal for S3 extrapolates from the first eight parts, with a margin of two,
and is otherwise exact. That is not at submission, and it was tested only with made-up lengths.

## Changes

`sluice fetch JOB` gives the whole VCF even if the job was for changes, since every version must be fetchable by the command that users know. A job counts as delivered only when its
user's client says so after publishing. If that message is lost, the next night repeats some samples, and never skips one. The first version of this judged by a field that the catalog drops when a job ends, so nothing was ever recorded.

## Not known

Nothing ran on NFS, Lustre, Amazon's S3 or separate machines.
