# A cloned scheduler made the winner delete confirmed blobs

**How it showed.** A scheduler that is cloned while it runs [can give two leaders a quorum each](two-quorums-after-presume-lost.md). When the workers of the side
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

## Two blobs with one id

**How it showed.** An independent attempt to break the fix gave two leaders of one term an upload each. When the loser's holder joined, the winner counted four copies
of one blob, and deleted one as surplus. That can hit the winner's own copies too. Removing the winner's data set deleted the loser's blob.

**Cause.** Ids are made of the term and a counter. A leader and its clone share both, and so do two leaders that a voter and its clone have elected in one term.

**Fix.** Take a worker that shows a landmark which the log lacks. If it has a blob with an id up to that landmark's last, and this log did not put it there, the id is
*ambiguous*. No copy of it is surplus, a removal only sets it aside, and its holders are not recorded, so that later leaders judge alike. A leader also skips the ids
that the other has used in its term. A landmark whose removal may merely have been forgotten makes nothing ambiguous, so a cluster that had no clone is not affected.

**Test.** `a_clones_blob_is_set_aside_when_another_with_its_id_is_removed`, which was expected to fail before, and in the same file
`neither_of_two_blobs_with_one_id_is_a_surplus_copy_of_the_other`, `a_leader_skips_the_ids_that_its_clone_has_used_but_none_of_another_term` and
`a_removal_that_is_forgotten_keeps_no_other_removed_blob_from_being_deleted`.

**Cost.** After a clone, some removed blobs wait for a purge, and some keep more copies than they need. Nothing new is sent or stored.

## One id, under later leaders

**How it showed.** An ambiguous id became an ordinary one again after a cold start. So it did under the next leader, once the winner had removed its own blob with the landmark's id. Either way the loser's blob was deleted.

**Cause.** Each leader judged the landmark afresh. One of an earlier epoch passed, since restores and rollbacks leave those too, and so did one whose id the log had removed.

**Fix.** The first leader that finds a landmark to be another log's has the worker set a spare bit in its epoch. Such a landmark passes only if the catalog has its very blob. A leader marks none of a later
term than its own, since it may merely have been deposed. And a landmark whose id the catalog has with another hash no longer passes in any epoch.

**Test.** `two_blobs_with_one_id_are_still_kept_after_a_cold_start`, which was expected to fail before, and `a_clones_blob_is_kept_by_later_leaders_when_another_with_its_id_has_been_removed`.
`a_clones_landmark_puts_no_garbage_of_a_later_epoch_in_doubt` and `a_deposed_leader_takes_no_commit_of_its_successor_for_a_clones` guard against keeping too much.

**Cost.** After a clone, ids stay ambiguous through restarts too. No format changes.

**An independent attempt to break this** looked for landmarks that are marked although there was no clone. It made and removed uploads through twelve rounds of killed workers, paused and killed leaders,
cold starts and rollbacks. Each worker was left with one landmark and no blobs.

## Left

Two tests in `crates/coordinator/tests/copies.rs` are expected to fail.

**A holder that missed the news.** A holder may be cut off or die between a commit and the storing of its landmark. Its copy is deleted if it joins the winner before any
worker that has the news. The blob is lost if that goes for all of its holders.

No fix is possible that deletes interrupted work and confirms a commit without waiting for the holders. Take two runs that agree until the holders are cut off from a leader.
In one, that leader dies before its proposal leaves it. In the other, it commits with a clone's vote, confirms, and stays cut off. The next leader and the holders have the same
disks and get the same messages in both, whatever was sent before the cut, and the blobs must go in the first and stay in the second. Giving up the first was tried, as told above.
Giving up the second means that no reply, listing or later leader may show a commit until a holder of each blob has synced its landmark. A commit whose holders have gone
would be in the catalog for good without ever being shown, and every commit would wait for the workers' disks. That was not built.

We also tried to tell the workers before the commit, so that a leader could wait for the holders while nothing is in the catalog yet. We built the first half: the landmark was sent with the proposal.
All 23 randomized tests of the simulator then failed, at 300 seeds each, with blobs that stayed on workers for good. A proposal that is never committed looks just like a clone's commit,
and puts all older garbage in doubt, in a cluster that never had a clone. Waiting for the holders would only widen that window, so we took it out again.

**One id, where the landmark is taken for passed.** That can still happen before the holder first joins the winner. The winner may have removed a blob of its own with just that id,
and the log keeps no hashes of removed blobs. The holder then looks like one that was down during an ordinary removal. Or the winner has made a cold start and has no blob with that id. To keep such a landmark would
set removed data aside after every restore and rollback, which look the same.
And the other side's blob counts as a copy until a read finds its hash wrong. Ids that no state of a leader determines would end all three, but they would neither ascend nor
form ranges, which the rules for garbage rest on. That was not built either.

The hash of one entry also misses logs of one term that differ earlier but agree in that entry. The independent attempt tried it on sound clusters of three and five, through
compactions, a scheduler that was 560 changes behind, and kills of the leader. No scheduler stopped, no landmark was taken for unknown, and all removed blobs were deleted.

A second reader of the fix for two blobs with one id found the renamed test as strict as before, and no place where an ambiguous id stops a repair or a purge.

**Since then,** [a trash](../trash.md) has taken the place of the landmarks, and their tests have been rewritten for it.
