# A cloned scheduler made the winner delete confirmed blobs

**How it showed.** A scheduler that is cloned while it runs [can give two leaders a quorum each](bug-two-quorums-after-presume-lost.md). When the workers of the side
that lost joined the winner, it deleted the blobs that they had confirmed. And if the leader itself was cloned, a follower of one copy could go on under the
other with its own state. We cannot clone a process with its memory, so both were shown by giving a leader or a follower the other side's log.

**Cause.** Neither side makes a cold start, so the other's commits looked like interrupted work. Raft compares entries by term and index, which a leader's clone uses too.

**Fix.** A leader tells every worker of each commit of blobs, before it tells the client. The worker stores the latest such *landmark*: one blob of the commit,
its hash, and the highest id issued so far. It shows its landmarks when it joins. If the catalog neither has that blob nor has removed it, the leader sets aside all unknown
blobs up to that id. The worker keeps that landmark, so later leaders do the same. Newer garbage is deleted as before, and so is all garbage while no landmark is unknown.

Each append also carries the hash of the entry that it follows. A follower that has other bytes there keeps its log and exits.

We first tried to let a leader delete only the blobs of its own term and those whose removal the log records. Every change of leader then left its interrupted work behind.

**Test.** `a_blob_that_was_committed_with_the_vote_of_a_clone_is_set_aside_and_garbage_is_still_deleted` and the two tests after it in `coordinator`,
`a_worker_that_has_heard_of_a_commit_which_the_log_lacks_keeps_its_blob` in `sluice`, and
`a_member_keeps_its_log_and_stops_if_its_leader_has_another_entry_of_the_same_term_and_index` in `consensus`. The simulator's workers keep landmarks too, so its check
for garbage would notice one that is wrongly taken for unknown.

**Cost.** For each commit of blobs, every worker gets about 130 bytes and syncs the small file `sluice-landmarks`. Nothing waits for that. An append is 33 bytes longer,
and both ends hash one entry. If the latest commit is set aside or its removal is forgotten, older garbage can be set aside where it could have been deleted.

**Left.** Two tests in `crates/coordinator/tests/copies.rs` are expected to fail.

- A holder may be cut off or die between a commit and the storing of its landmark. Its copy is deleted if it joins the winner before any worker that has the news.
  The blob is lost if that goes for all of its holders. To close this, every reply that shows a commit would have to wait until the holders have synced its
  landmark, and copy the blobs elsewhere if one does not answer. That was not built.
- A leader and its clone have the same counter and the same random numbers, so they can give one id to two blobs. The winner then treats the other's blob as a copy
  of its own, and can delete it as surplus or when its own is removed. We did not try to fix that, since it needs ids that no state of the leader determines.

The hash of one entry also misses logs of one term that differ earlier but agree in that entry.
