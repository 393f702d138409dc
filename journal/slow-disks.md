# Telling a slow disk from a dead link

**The problem.** [The independent check](independent-check.md) left several cases with disks of 10
to 400 kB/s failing. It also left two things unexplained: ten blobs with one copy in its run 106,
and 200 s of remapping in an old build.

**The cases.** That check's source was lost, so `checker/slow_disks.py` rebuilds them from its
journal. The disk rates, the sizes (60 kB and 30 MB) and the limits are the recorded ones. The rest
is inferred: `sort` as the job, 4 or 12 workers from the sizes of the parts, and three slots of
20 Mbit/s. Run 106's random faults and small jobs are not known; one wiped worker stands in for
them. On `0f80847` the rebuilt cases fail as the old ones did. Every figure below is from a single
run on a busy 32-core machine.

## Four causes

**1. The leader could not tell why a transfer made no progress.** A sender reads its first bytes
before it connects, so a slow read looked like "the ends did not connect". Later, it looked like a
stalled or crawling link, and the lease was not renewed. Three such tries marked the pair as unable
to reach each other. Two such pairs made the worker count as out of reach, and its map outputs were
made again, from the same slow disks. **That loop remaps without end:** with no fault at all and
disks of 10 kB/s, a `sort` of 400 kB mapped 2.4 MB again in 400 s, and never committed. The old
record of 200 s of remapping is lost, so we cannot prove that it was this, but the symptom is the
same.

Now an end that is waiting for its disk says so every 200 ms, and the leader keeps the transfer for
as long as it hears that. After 120 s without a byte it blames the disk, by name. A job's status
names a disk that has held a transfer still for 1.5 s.

- *Smaller read steps* had been tried before (256 kB, then 32 kB). They only move the threshold.
- *A longer timeout* would make every dead link hold its slot for longer.
- *Giving the slot back while the disk reads* would be best for other jobs. It needs transfers that
  can pause and resume, and was not built.
- *The price:* a slow disk now holds a slot at its own pace, at most one each way for each worker,
  and a disk that hangs is given up after 120 s and not after a few. Clients are not believed,
  since one could hold a slot for ever.

**2. Syncs inside a slot.** A receiver syncs its blobs after the last byte, or else whenever 16 are
open. A repair of more blobs than that stalled the connection, and the sender's kernel gave up after
750 ms. With syncs of 100 ms, ten slots of 100 Mbit/s and 125 blobs of 256 kB, the repair broke 28
times and was not done in 120 s. A transfer now has at most 16 blobs: 17 s, and nothing broke. A
first try to show this failed, because with one slot only four blobs are repaired at a time.

**3. The scrub took half of the disk.** After the first fix, copies that should have taken 19 s took
37. The scrub waited for tasks but not for transfers, and read 8 MB at a time. So it began as soon as
the reduces ended, and read the very part that was being copied. It now looks for tasks and
transfers before each 64 kB.

**4. One loss makes every part stale.** This is where the blobs with one copy come from. A reducer
that is lost with its part takes its own map outputs along. They are made again under new ids, and a
part names the map outputs that it was made from, so all twelve parts are reduced again. The stale
ones stay, uncopied, until the job ends. On `0f80847` we saw 23 blobs with one copy: the 12 that were
committed, by then with two copies each, and 11 stale ones, which were deleted. None had been
promised to anyone, so P3 held and the old judge's report was a false alarm. The new judge counts
copies only when no job runs. The repeated work is real, and is not fixed here.

## Results

Seconds from submission until the commit, and until the output was downloaded. A run was stopped at
twice its limit, which a dash shows.

| case, and disks in kB/s | limit | `0f80847` | broken transfers | now | broken transfers | |
|---|---|---|---|---|---|---|
| 60 kB, all workers killed 7 times, 10 | 200 | –, – | 130 | 24, 30 | 0 | met |
| 400 kB, no fault, 10 (a new case) | 200 | –, – | 156 | 51, 98 | 0 | met |
| 30 MB, 400 | 150 | 78, 153 | 4 | 56, 132 | 0 | met |
| 30 MB, 150 | 150 | 203, – | 9 | 151, – | 0 | **missed** |
| 30 MB, 100 | 150 | –, – | 25 | 226, – | 0 | **missed** |
| 30 MB, 12 workers, one wiped, 100 | 270 | 226, 526 | 31 | 192, 492 | 1 | **missed** |

The one transfer that still broke did so 0.8 s after the commit, when a job's leases are no longer
renewed.

Three jobs of 60 kB ran beside each large one on four workers, with a limit of 3 s to their download.

| disks, kB/s | `0f80847` | now | |
|---|---|---|---|
| 400 | 1.6 to 2.3 | 2.0 to 2.1 | met |
| 150 | 4.2 to 7.8 | 4.4 to 5.2 | **missed** |
| 100 | 6.1 to 44.8 | 6.4 to 9.4 | **missed** |

## The arithmetic of the misses

The lab charges every read, even of a file that was just written and that a real machine would have
in its cache. So the 30 MB are read three times: to map, to copy and to download.

- **On four disks of 100 kB/s** that takes 3 × 75 = 225 s, and at 150 kB/s it takes all of the 150 s.
  No engine that reads them three times can meet those two limits.
- **Our commit** takes one round to map and two to copy, since four parts have three slots. With
  7.5 MB a round that is 56, 150 and 225 s, and we measure 56, 151 and 226.
- **Our download** reads one disk at a time, because a port has one transfer coming in: 75, 200 and
  300 s. That alone exceeds the limit of 270 s on twelve workers. This miss is our design's and not
  physics, since twelve disks could feed the client's port together.
- **A small job** needs 0.6 s for each of its three reads at 100 kB/s, so it could be done in 3 s.
  But each read may queue behind 256 kB that a large job's mapper has asked for, which takes 2.6 s,
  or 1.7 s at 150 kB/s. That accounts for times of this size, though we did not trace each read. Sluice
  does not order one disk's reads among jobs, and does not promise to.

## The misses, traced again

Since those runs the workers have come to [write the output themselves](delivery.md), from all disks at once. That alone met no
further limit, and two more causes showed.

**5. The scrub took half of the disk from a delivery.** This was cause 3 again: it looked for tasks and transfers, and a step of a
delivery is neither. It now looks for those too.

**6. A small job's reads each waited for 256 kB of a large job's.** Its maps were quick, since they pause the large job's. But
its copy and its delivery took 3.5 to 5.4 s each at 100 kB/s, for 60 kB. Opening and reading a part takes three reads, and a
mapper's read of 2.6 s could come before each. A task now asks for only what its disk gave in 100 ms, once a read has taken over 200 ms.
It doubles that again after each prompt read. On a real disk the kernel reads ahead by itself, so expect less gain there than in the lab.

Seconds until the output was delivered, in single runs on a busy machine. No case, limit or seed was changed.

| case, and disks in kB/s | limit | before | with 5 | with 5 and 6 | |
|---|---|---|---|---|---|
| 30 MB, 12 workers, one wiped, 100 | 270 | 286 | 218 | 241 | met |
| three small jobs, 150 | 3 | 2.9 to 4.3 | 2.9 to 8.0 | 1.3 to 2.2 | met |
| three small jobs, 100 | 3 | 10.0 to 11.3 | 5.0 to 13.3 | 1.8 to 2.7 | met |
| 30 MB, 400 | 150 | 108 | 77 | 76 | met |
| 30 MB, 150 | 150 | 272 | 201 | 201 | **missed** |
| 30 MB, 100 | 150 | – | – | – | **missed** |

The two large jobs now take what the arithmetic says: one round to map, two to copy and one to deliver, of 50 or 75 s each. Even with one round
of copies they would miss. To meet the limits a worker would have to keep new parts in its own memory. A real kernel's cache does
that already, so it would serve only the lab, and we did not build it.

The last round of copies and the two limits were [dealt with later](bugs/slow-disks-miss-their-limit.md).

## Left

A receiver whose disk takes over 750 ms to *write* 256 kB still breaks a transfer of more than 2 MB,
because the sender's kernel gives up on a closed window, as P4 needs it to. Since
[transfers are resumed](bugs/a-pause-in-writing-breaks-transfers.md), that costs only time. 
