# Slow syncs stopped repair and uploads

**How it showed.** With syncs of 4 s, the 16 blobs of one transfer took 128 s. The leader gave up after 120 s and sent
all of them again, for ever.

**Cause.** The limit for one answer of a disk was applied to all the syncs of a transfer together.

**Fix.** Each blob that the receiver has kept starts the 120 s again. So does the first of a blob's two syncs if it was
slow (`Syncing`).

**Test.** `a_transfer_of_many_blobs_is_not_given_up_while_each_is_synced_in_time`.

**Attacked.** An independent check uploaded two files to two workers, of which one took 65 s for each sync, so that even
one blob needs over 120 s. The upload was confirmed with two copies after 139 s.

**Cost.** One new message.
