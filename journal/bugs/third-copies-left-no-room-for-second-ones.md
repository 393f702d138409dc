# Third copies left no room for second ones

**Found by** an independent test of the promises about copies.

**How it showed.** On nearly full disks, some blobs stayed at one copy after a loss while others kept three. The next loss destroyed an upload.

**Cause.** Only copies beyond the wanted three were ever given up.

**Fix.** When no worker has room for a copy that a blob needs, third copies go to the trash, once their other two have been read.

**Test.** The simulator's `third_copies_give_their_room_up_to_second_ones`.

On real disks the same loss had [a second cause](copies-were-all-sent-to-the-same-room.md).

**Cost.** Those blobs have two copies until there is room again.
