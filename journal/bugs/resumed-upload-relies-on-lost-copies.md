# A resumed upload was confirmed by copies that were gone

**How it showed.** A `data put` was killed, and both copies of one of its blocks were deleted under their running workers. The same command was then run again, and exited with 0. The data set
could not be read, although the client had had the block all along.

**Cause.** A resumed upload sends only the blocks that lack copies, and went by the leader's count of those, as [a repeated one](repeated-upload-relies-on-lost-copies.md) had.

**Fix.** When a command takes over an upload that it is not known to have begun, a copy counts only once its worker has read it (`coordinator/src/data/upload.rs`). A block whose copies fail is copied or
sent again like any other. The leader remembers the command, so one whose connection keeps breaking does not begin its proofs again.

**Test.** `a_resumed_upload_sends_again_the_blocks_whose_copies_were_lost_unseen`.

**Attacked.** The first test could miss its scene, and failed in only three of four runs without the fix. It now stops
the upload by spoiling its last file, and failed in six of six. An independent check also resumed eight uploads through
the leader's death and a drain, and read them all back.

**Cost.** Such an upload reads each of its copies once, on the workers' own disks. A new leader does not know who began an upload, so that also happens after each election. If such a read hangs, the upload waits until
it returns, or until that copy [stops counting](hung-read-counts-as-a-copy.md) 150 s later.

**Left.** A copy can be damaged after it was read, or after the command that sent it had it synced.
