# Resuming an upload

**The problem.** An upload lived and died with its session. In [the independent check](independent-check.md), where sessions broke
every ten seconds, a few megabytes took minutes. In the simulator, a minute's upload in such weather never ended.

**The choice.** The ledger notes each upload's range of blob ids when it begins (`schedule/src/data/drafts.rs`). Workers already
say which blobs they hold, so any leader can tell what is missing, and the client only repeats its request. Nothing waits for that
entry. A draft ends with its data set, or 30 s after its last client, and its blobs are deleted only once that end is committed.
Two sessions with one token, as when the leader has yet to miss the old one, fill the same blobs.

**Rejected on paper.** Keeping the upload in the leader's memory does not survive a change of leader, which breaks every session.
Ids that are hashes of the request need no entry, but would be used again after a deletion, which a late report could undo. Ids
that the client remembers would let it name another's blobs.
