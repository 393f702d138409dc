# The holder of the last adopted copy was shown as drained

**How it showed.** One of two holders came back with an empty disk. `data ls` showed two copies for ever, and the other
holder was shown as drained.

**Cause.** Both trusted the catalog, which says only where copies once were.

**Fix.** The leader has each worker look at its copies: when it joins, after a failed task, when a drain begins, every 3
s while one relies on them, and otherwise every five minutes (`coordinator/src/cluster/adopted.rs`,
`worker/src/look.rs`). A copy that was touched, or has failed a read, counts again only once it has been hashed.
`drained` needs a good answer that is newer than the drain, about a copy that is proved equal. A damaged copy of a blob
that has not been replaced also keeps its worker from being drained.

**Test.** `an_adopted_copy_that_is_gone_or_changed_neither_counts_nor_lets_the_other_be_drained`, and the simulator's
variation `failing-reads`.

**Attacked.** An independent check replaced the other worker's copy with a FIFO, with a folder, and with a link to the
draining worker's file. Neither that leader nor the next called the worker drained, in 6 and 8 s. It was drained each
time that a real copy was put back.

**Cost.** Each adopted copy is opened every five minutes, and its path crosses the control port. A touched copy is
hashed once by each worker process, without waiting for a job to need it.
