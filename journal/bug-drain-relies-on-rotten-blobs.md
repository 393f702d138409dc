# A drain relied on copies of blobs that nobody had read

**How it showed.** A block had three copies, and a bit was flipped in two of them. The worker with the good one was drained, and was called so at once. Switching
it off lost the block.

**Cause.** `drained` went by the leader's count of copies, in which a copy stays until a reader or the scrub finds it damaged. Only [adopted copies](bug-drain-relies-on-a-rotten-copy.md)
were read for a drain.

**Fix.** The leader has the other holders read all of their copies, with the new messages `ReadBlobs` and `BlobsRead` (`coordinator/src/cluster/proofs.rs`). A worker is drained
only when each of its blobs in the catalog has as many copies as are wanted that were read after the drain began, and after their workers last joined. A copy that fails is
repaired as any other, from the worker that is leaving if need be.

**Test.** `a_worker_is_not_drained_on_the_strength_of_copies_that_have_rotted_unseen`.

**Cost.** A drain reads every other copy of the worker's blobs once, on their own disks and at full speed. Nothing more crosses the switch. A new leader has them read again, and so does
a repeated `admin drain`; the worker is shown as `draining` meanwhile. Protocol 5 has two more messages.

**An independent attempt to break the fix** damaged the other copies of three blocks after a worker was drained, and restarted all schedulers. The worker was killed as soon as it was called drained
again, and all data read back.

**Left.** A copy can rot after it was read, and a read may be answered from the page cache. A worker that is already down is called drained by the count alone, since it can no longer be kept.
