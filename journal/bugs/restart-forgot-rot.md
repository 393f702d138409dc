# A restart made a rotten adopted copy count again

**Found by** an independent test of failing disks.

**How it showed.** A job found that a copy had rotted, and a stand-in was made. After its worker restarted the copy counted again, and the stand-in was deleted.

**Cause.** The finding was kept only in memory, and rot moves none of a file's times.

**Fix.** The worker keeps the hashes of such paths in the file `sluice-doubts` on each of its disks. A copy that is listed there counts only once all of it has been read and found sound.

**Test.** `unread_losses::an_adopted_copy_that_was_found_rotten_does_not_count_after_a_restart`.
