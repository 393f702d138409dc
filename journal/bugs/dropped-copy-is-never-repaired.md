# A damaged copy that a check of the input met was never repaired

**How it showed.** A job's early check of its files read a damaged blob. The worker deleted it, `data ls` went on
showing two copies, and one lost machine then lost the block.

**Cause.** Only the reader told the leader, as its own failure. The leader ignored that of a check, and never heard that
of a task which had been stopped or a transfer which had been aborted.

**Fix.** The store itself announces every copy that it stops listing, and the worker reports that apart from any task
(`worker/src/scrub.rs`). Reports can now cross the news of a good copy, so the leader answers each loss with `AskAbout`,
and the worker says if it has the blob after all.

**Test.** `a_loss_is_reported_apart_from_its_reader_and_so_is_a_copy_that_reads_well_again`.

**Attacked.** An independent check changed a byte of one copy, paused the other holder, and had the copy read, once by
`data get` and twice by a job. As soon as the worker had set it aside, the client and the leader were killed. Each time
the block had two good copies again after the other holder woke.

**Cost.** Two small messages for each loss.
