# Copies were all sent to the same room

**Found by** the test of [an earlier fix](third-copies-left-no-room-for-second-ones.md), on four disks of 40 MB.

**How it showed.** In 3 of 10 runs an upload was refused, or blobs still had one copy a minute after a loss, and the next loss destroyed them.

**Cause.** A worker measures its free room every two seconds, and every copy that began in between went by the same figure. Third copies so overran their reserve, and uploads and repairs filled disks.
Each full disk had its worker avoided for twice as long, and no room is made on a worker that is avoided.

**Fix.** A copy books its room, with its checksums, until three seconds after it has ended. Uploads, repairs and third copies go by what is not booked.
An earlier try counted only repairs, and only while they were under way. That did not help, since a copy lands long before the next measure.

**Test.** The simulator's `copies_that_begin_together_are_not_all_sent_to_the_same_room`. The scene on real disks passed 20 of 20 runs.

**Cost.** On a nearly full disk a copy may count twice for three seconds, and so delay another.

**Left.** A job's copies of its output book room, but do not wait for bookings. A store's shipments book none. Third copies give way to blobs of the catalog, and a new upload has only their reserve.
