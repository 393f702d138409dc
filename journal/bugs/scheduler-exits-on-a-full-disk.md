# A scheduler exited when its disk was full

**How it showed.** Something else filled the disk of a lone scheduler. It exited at its next write, so the operator could not cancel the
job or remove the data that took the room, and it stayed down when there was room again.

**Cause.** Every failed write was fatal, since `redb` cannot be used after one.

**Fix.** `redb` now writes through a file that waits for room (`consensus/src/room.rs`), and so sees only a slow disk. A sync that fails may
have dropped the pages that it did not store, and the next would succeed without them. So all that was written since the last good sync is
kept in memory and written again first. Opening the file anew would not do, as it could read those pages from the cache.

Before it waits, a scheduler gives up a reserve file in pieces of 32 KiB, so that a writer which is still filling the disk gets little of it.
While the reserve is not whole, a leader hands over to a follower that has room. If it cannot, or no quorum has room, it puts off the requests that
add something. A scheduler that does wait ends its term, and turns Raft's calls away so that none pile up. The wait is not counted as the time of a
sync, which would have put off elections for three times as long.

**Test.** `full_schedulers` in `sluice`, and `what_a_failed_write_or_sync_has_thrown_away_is_written_again` in `consensus`. The torture test no longer
excuses a scheduler that exits on a full disk.

**Cost.** 4 MiB on each scheduler's disk, and a second copy in memory of each batch until it is synced.

**Left.** The reserve is finite. A snapshot or a kept log that is larger uses it up, as can the audit entries of many downloads. The scheduler
then waits until someone makes room by hand. One that starts with an empty folder on a full disk exits, as it has nothing to resume.

An independent attempt filled the disks of one and of three schedulers eight times under a load of changes, with a state of about 3 MB and reserves that were sometimes
gone, and killed and restarted a scheduler on the full disk each time. None exited, each cluster resumed within a second of having room, and all 779 confirmed shares were there.
By reading, it found that only a failed *sync* made the earlier writes again. On NFS a later *write* can report their loss, and the sync then succeeds.
Any failed call now makes them again. The test shows that on a model of such a file, and not on NFS itself.

`on_a_full_disk_the_operator_can_cancel_and_remove_and_new_work_waits_for_room` failed once on a busy machine: a submission was accepted just after the
log had said that the disk was full. We found two ways for that, and did not learn which it was. The leader heard of a full disk only at its next tick, and now
does before any request. And a reserve that lacks one piece is whole again if the log's file shrinks, so the tests now begin with half a reserve.
They then passed 27 times in 27.
