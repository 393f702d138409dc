# A third copy after the commit

**Problem.** With two copies, a bit that has rotted unread and one lost machine cost data, although `data ls` showed two copies. A read before the
confirmation cannot help, since rot comes later.

| Option | Cost |
|---|---|
| Confirm at three. | In two stages the third copy added 23% to the bytes through the switch, and about 1.5% in one (190 MB, 40 samples). The job waits for all of that. |
| Erasure coding. | No worker would hold a whole block to map. |
| Confirm at two, and let repair make the third. | Repair has a user's share of the switch, and would take half of it from the next job. |
| Confirm at two, and make the third only with what is idle. | Half as much disk again, and a time after the commit with only two copies. |

**Choice.** The last. A data set records that it has the default, and not a number, so it gets its third copies when a third machine joins, and a cluster of three can be drained to two.
An explicit number, and that of older data, means what it did.

**What counts as idle.** A lowest priority in the slot table was the first idea. But a mapping job leaves slots idle while its disks are the limit, and a copy reads those disks.
Breaking a copy off when a job wants its port is no better than waiting, since a broken transfer holds its slot for about 2 s, and a batch lasts for one. So the table is unchanged,
and `cluster/third_copies.rs` begins a copy only when nothing else crosses, between workers that have no task. It leaves half of the slots free for what arrives.

That alone would never end in a cluster that is always busy, and safety comes before speed. So after an hour without an idle moment any free slot will do. A drain does not wait for that: its
copies are ordinary repair. Third copies also leave a fifth of each worker's room, or they would fill the disks that jobs and second copies need.

**The alert** `SluiceDataIsAtRisk` compared the copies with those wanted, and would have fired during each large upload's third copies. It now compares them with those needed.

**They find damage.** A third copy reads a blob that nothing else may have read. One that failed left its blob on one machine for the five seconds that repair
gives a worker to return, although no worker had left. Such a blob is now repaired at once.

**Tests that count copies** on the disks ask for `--copies 2`, so their scenes are as they were. The simulator and the checker demand three at rest.

A job that arrives while third copies are under way [has them give way](cohort-store.md#the-stores-third-copies-held-up-the-next-night).

## Across a cut link

Seeds 9182 and 9349 of the simulator's `lasting-cuts` left a blob at two copies for 300 s. The target was chosen because one of the holders reached it, but the sender was then chosen
among those that were idle, and might be the other. While such a try waited for its timeout, its sender was not idle for the next blob either. A target that only a busy holder reaches now waits for that one.
