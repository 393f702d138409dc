# A new leader showed a worker as drained without knowing what it held

**How it showed.** An independent tester of the operator's tools found it. After a restore, two workers had the only copies of a newer upload, set aside. They were told
to drain, rightly stayed `draining`, and were stopped. The next leader showed both as `drained`, after which the guide lets their disks be wiped. An election also drained
a stopped worker whose adopted file had its only other copy [on the same machine](drain-relies-on-the-same-machine.md).

**Cause.** Of a worker that it has not met, a leader knew only what the catalog says. That names neither its machine nor the blobs that are set aside, and the lack of news passed for good news.

**Fix.** A leader logs `SeenDraining` with the machine of each draining worker that it has met, and whether that has nothing set aside. Every cold start, and so every restore, voids the second
fact. A worker that has not been met is shown as drained only while that fact stands. If its machine is not known, its adopted files need copies on two machines.

For a machine that is dead for good, `sluice admin purge` stands in for the report, since by it the operator gives up all that is set aside. It does so only while every blob of the catalog has
its copies, because repair may have put one on that worker in a history that the log has lost. Adoptions delete nothing, so they wait neither for the fact nor for a purge.

**Test.** The suite `drains` in `coordinator`. The setting of `a_worker_that_is_down_is_drained_only_when_the_other_copy_of_its_adopted_file_has_been_read` now includes what an earlier leader
had seen of the worker, and its assertions are as they were.

**Attack.** Another independent tester followed a retired or dead worker through elections, a cold start, a restore, an upgrade, purges and an undrain. Its state was always as the guide says.

**Cost.** After a cold start, retired workers are shown as `down` until the next purge. So is one that was drained while it was down, under a leader that had never met it. Version 5 has one
more kind of change and one more field in its snapshots, so the snapshots and backups of its earlier, unreleased builds cannot be read.
