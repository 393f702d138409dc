# What a worker keeps on disk

## Blobs

**The problem.** A mapper reads a blob at any offset: a header here, a split there. A flipped bit must never
reach it, and on a slow disk every byte read in excess is lost time. One checksum for the whole blob would mean
reading all of it first.

**The choice.** A CRC-32 after every 16 KiB, which also covers the blob's id and the chunk's place. The sums lie
between the chunks, not in a table, so one `pread` fetches data and sums. A 12-byte trailer holds the length.
Only proof of damage drops a copy. A length that differs from the leader's does not, nor does running out of file
handles: a mistake elsewhere must not be able to delete both copies.

Reading 512 MiB from the page cache in steps of 256 KiB, three times, on a busy machine:

| plain `pread` | verified |
|---|---|
| 81, 81, 82 ms | 103, 103, 105 ms |

That is 0.04 ms for each MiB, so no other chunk size or hash was tried.

**A copy that nobody counted.** Seed 4172 of the simulator's runs with recomputation left an output that could not be read. A repair's
sender had died just as its transfer finished, so the leader aborted it, and noted the receiver's copy only in order to delete it later. The
sender then came back with an empty disk. The one copy was whole, but would have been found only when its worker next reconnected.
Counting every such copy could let a late report pass for one that has since been deleted. So it counts only when no holder is up.
A review of that fix found that its worker might meanwhile have come back empty too, so the report holds only for the session that made it.

## Received segments

A reducer may be sent 160,000 segments. Writing that many of 1,500 bytes and removing them again, twice, on ext4
on a busy machine:

| a file for each | stretches of one file |
|---|---|
| 4.12, 3.78 s | 0.24, 0.25 s |

So a job has one inbox file, and its index is in memory. Neither is synced: a worker that restarts says that it
has no segments, and is sent them again.

## Input sent from another worker

Excerpts use the blobs' format, unsynced. A BAM block has a checksum of its own, but a line of text does not, and a
flipped bit in an excerpt would otherwise have become a wrong count.
