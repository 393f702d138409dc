# Several disks in one worker

**Problem.** A worker had one folder, and machines have several disks.

| Option | Why not |
|---|---|
| Stripe them below the worker. | One dead disk loses all that the machine holds. |
| A worker for each disk. | They divide the cores and the memory for good, and each costs the leader a session. |
| A first disk with the worker's records, and others with blobs. | The first one's death is still the machine's. |
| Tell the leader which disk has what. | Placement, repair and recovery would all have to know of disks, though two of them are never two copies. |
| Each disk is a whole folder, as a worker's only one was. | A worker joins again when a disk fails, and its running tasks start anew. |

**Choice.** The last. A `Volume` is the old store, and a `Store` is their union. Nothing on a disk names the worker or its other disks, so no record can be lost or go stale, and the format is unchanged.
The small files that guard against a rollback (withdrawals, epochs, revocations and the schedulers' addresses) are written to every disk, and read as the union of all. So an old disk cannot take an entry back.

The leader rebuilds what it knows of a worker from the list with which a session begins. It already copes with a worker that returns with less, or with an old disk. So a change of disks just ends the session,
and the leader has no new rule. A failed disk's blobs are reported as damaged, not as gone: if one proves to be the last copy, it is read again.

**Limits.**
- A job's received segments share one file, and so one disk. So do the caches, which move between jobs if theirs has filled up.
- A blob must fit on one disk, and nothing is moved to even the disks out.
- The tests kill a disk by taking its folder away and emptying its open files. No gain in speed has been measured.
- A disk that hangs was tried only by hand, as a paused FUSE mount. At first that stopped the whole worker, whose session asked each disk for its room. Now the session takes each disk's last measure:
  the job ended in 11 s, and the disk was given up after 150.
