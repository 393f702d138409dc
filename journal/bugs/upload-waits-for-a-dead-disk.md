# An upload asked a dead disk for a block's second copy, for ever

**How it showed.** A block's first copy lay on a worker whose reads hung. 500 kB were not uploaded after 480 s.

**Cause.** The client was asked again only if the holder was out of reach, which a disk never made it.

**Fix.** The copy [is recalled](download-waits-for-a-dead-disk.md), and the client sends again a block whose holders are all stalled or slow.

**Test.** `an_upload_goes_round_a_disk_that_cannot_read_or_cannot_sync`.

**Attacked.** An independent check used `data add` on a data set of three copies, and left the first holder of the new data reading 1 kB/s, at which
no timeout fires. The edit ended after 8 s with three copies, and was read back.

**Cost.** Such a block crosses the client's port twice. Its first copy still counts until a read of it fails.
