# A replaced scheduler voted again

**How it showed.** A frozen scheduler was replaced, and its peers were restarted. It woke on the minority's side of a
partition, elected a leader there with its old log, and a confirmed data set was lost.

**Cause.** Peers remembered replaced processes only in memory, and only those that they had seen themselves.

**Fix.** A starting process takes a number above all that its peers know for its id, and counts only answers that were
given to that number. Every message carries the latest process of each member, and members store that roster. A process
has told all peers but at most one of four before it votes, so every quorum has a member that refuses its predecessors.
This also closes the ways in through a peer that never saw the newcomer. Two remained: `--presume-lost` waived exactly
that condition, and a clone of a running machine has the same number and the same random id. They have
[their own page](two-quorums-after-presume-lost.md).

**Test.** `a_member_that_was_replaced_is_refused_by_peers_that_have_restarted_since` in `consensus`.

**Attacked.** An independent check froze and replaced one of three schedulers twice, and restarted both peers together
each time. An upload was confirmed without one peer. That peer then woke with both frozen processes, while the majority
was paused. They confirmed no change in 20 s, both old processes exited, and the upload was read back.

**Cost.** Each message between schedulers is up to about 200 bytes longer.
