# Third copies left no room for second ones

**Found by** an independent test of the promises about copies.

**How it showed.** On nearly full disks, some blobs stayed at one copy after a loss while others kept three. The next loss destroyed an upload.

**Cause.** Only copies beyond the wanted three were ever given up.

**Fix.** When no worker has room for a copy that a blob needs, third copies go to the trash, once their other two have been read.

**Test.** The simulator's `third_copies_give_their_room_up_to_second_ones`.

**What is left.** The same test on real disks of 40 MB failed now and then on a busy machine, and is now [an expected failure](../../known-issues/third-copies-leave-no-room-for-second-ones). Copies that arrive together fill a disk,
and its worker is then avoided. Counting the bytes that are on their way did not cure it: in 2 of 6 runs the second upload was refused.

**Cost.** Those blobs have two copies until there is room again.
