# A drain relied on copies of blobs that nobody had read

**How it showed.** A block had three copies, and a bit was flipped in two of them. The worker with the good one was drained, and was called so at once. Switching
it off lost the block.

**Cause.** `drained` went by the leader's count of copies, in which a copy stays until a reader or the scrub finds it damaged. Only [adopted copies](drain-relies-on-a-rotten-copy.md)
were read for a drain.

**Fix.** The leader has the other holders read all of their copies, with the new messages `ReadBlobs` and `BlobsRead` (`coordinator/src/cluster/proofs.rs`). A worker is drained
only when each of its blobs in the catalog has as many copies as are wanted that were read after the drain began, and after their workers last joined. A copy that fails is
repaired as any other, from the worker that is leaving if need be.

**Test.** `a_worker_is_not_drained_on_the_strength_of_copies_that_have_rotted_unseen`.

**Cost.** A drain reads every other copy of the worker's blobs once, on their own disks and at full speed. Nothing more crosses the switch. A new leader has them read again, and so does
a repeated `admin drain`; the worker is shown as `draining` meanwhile. Protocol 5 has two more messages.

**An independent attempt to break the fix** damaged the other copies of three blocks after a worker was drained, and restarted all schedulers. The worker was killed as soon as it was called drained
again, and all data read back.

**A worker that was down** was still called drained by the count alone, on the ground that it could no longer be kept. But its disk can, and wiping that lost the only sound copy.
The rule is now the same whether it is up or down, for blobs and for adopted files. The tests are `a_worker_that_is_down_is_not_drained_while_it_has_the_only_sound_copy` and
`a_worker_that_is_down_is_drained_only_when_the_other_copy_of_its_adopted_file_has_been_read`.

That has a lasting cost. The log does not record the readings, so each new leader has the other copies of every retired worker's data read again, for as long as the catalog names that worker
as a holder. So does a holder's restart, for its own copies. The retired worker is shown as `down` meanwhile. Adoptions still go by the count, since they delete nothing and would otherwise wait after every election.
An independent attempt to break this retired four of eight workers, and killed the leader three times. Each time the others read about 1 GB, for 400 MB of uploads and adopted files, and then stopped.
A job and two adoptions were done, and all four were shown as drained again, within seven seconds. It was not tried with terabytes.

**Left.** A copy can rot after it was read, and a read may be answered from the page cache. Outside a drain, damage counts as a copy until a reader or the scrub finds it, since only a read can tell.
The default is now [three copies](../third-copies.md), so that this takes two faults besides the rot.
