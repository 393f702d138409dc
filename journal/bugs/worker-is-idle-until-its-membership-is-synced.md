# A new worker counted as up, but did nothing until its membership was synced

**How it showed.** CI found it: `a_job_ends_without_a_disk_whose_syncs_hang_and_the_disk_is_named` failed once. The answer was right, but the report
named no sick worker, and the worker with the bad disk had finished no map. It did not fail in 96 more runs.

**Cause.** At its first session a worker marks its folder as the cluster's, and synced that mark and every folder above it before it read any order.
The leader had already listed it as up, and its heartbeats went on. If one of those syncs hung, it was given tasks that it never began, and it never
timed its syncs, so that nothing named its disk. The test makes syncs hang as soon as all workers are up, and on a busy disk that can be in the midst of these.

**Fix.** The worker makes the mark and follows its orders at once, while another thread syncs. The store names no blob before the membership is
synced, so nothing is confirmed that a power cut could take.

**Test.** `a_worker_whose_syncs_hang_as_it_first_joins_is_named` slows the syncs first, and so meets that moment every time. Without the fix it fails,
and its job's report has the same marks as the one from CI: a straggler on that worker, four mappers of five, and no sick worker. The test that failed is unchanged.

**Attack.** An independent tester traced the order of syncs under slow and failing syncs, cut the power 20 times, replayed both tests over 600 times, and found no regression.
It found older faults: [a stall that clears a verdict](stall-of-sound-disks-clears-a-hung-one.md), [an adoption that names no disk](adoption-waits-for-an-unnamed-disk.md), and
a worker that never synced its membership if it was killed during its first join. A store without blobs now syncs it in each process, which
`the_membership_is_made_durable_before_the_first_blob_even_after_a_restart` shows. A file system that is frozen before the first join still goes unnamed, and jobs go round that worker.

**Cost.** A first blob that arrives before those syncs have ended repeats them. One after another, the eight syncs of a restarted worker delayed a repair by 32 s where each took 4 s,
as an independent check found. They now run at the same time, and cost as much as one. Another independent check then found that a worker short of descriptors skipped
some of them. That is now an error, as `a_membership_is_not_taken_for_synced_if_a_folder_above_could_not_be_opened` shows. While syncs hang, each new session of a worker
without blobs leaves a waiting thread and a descriptor for each folder.

**A folder that is made again.** A reader of that last change saw that `Store::mend` and `Store::begin_anew` do not try again if their syncs fail, and that a want of descriptors now fails them before the first.
They should mark the membership as unsynced, and call `sync_membership`. They now do, and the same test shows it.
