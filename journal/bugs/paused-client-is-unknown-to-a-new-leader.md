# A new leader held no slot for a paused client

**How it showed.** A client was paused as its port fell to 5 kbit/s, and the leader died. The packets that the port had queued crossed beside the next upload, and the meter read 2 with one slot.

**Cause.** A new leader waits for the workers that the log names. Nobody keeps a list of clients, and the worker that had been receiving said nothing.

**Fix.** Both ends remember an upload that ended before its last byte (`exchange/src/interrupted.rs`), and name it by its ticket whenever a session begins. At the receiver's word a new leader
holds a slot. At the client's word the hold becomes that client's, and ends within a second unless it says that its port is busy. So a sound client costs nothing, and nobody else can speak for it,
since only the two ends know the ticket. When a leader frees such a slot, it tells the receiver to forget the upload, so a client that died earlier costs the next leader nothing either.

Two relatives were fixed with it.

- A client has a new id in each session. One that had been paused or cut off for over 3 s therefore stayed silent in the leader's eyes, and its slot was idle for the full 15 s. Its word now counts under the same leader too.
- A leader took only lower numbers for those of its predecessors' transfers. After a cold start they may be higher, and a sender's word about its queue was then ignored.

**Test.** `a_crawling_port_keeps_its_slot_under_a_new_leader_though_its_client_is_paused` in `survival`. In `coordinator`, `a_new_leader_holds_a_slot_for_an_interrupted_upload_until_its_client_has_returned`,
`a_silent_clients_slot_is_free_once_it_has_returned_in_another_session` and `a_queue_is_believed_though_a_cold_start_has_lowered_the_numbers_of_transfers`. In `exchange`,
`both_ends_tell_each_new_leader_of_an_interrupted_upload_until_it_is_forgotten`.
After this change `failover`, untimed on a busy machine, gave the right answer. A recount of its 6.4 million packets found the meter's 160,089 transfers, and its peak of 48 with 48 slots.

**Cost.** A client that is lost together with the leader, or is of version 4, idles one slot for 15 s if it was uploading. Protocol 5 has one more event and one more order.

**Left.** The receiver remembers in memory. If it restarts as well, and joins within those 15 s, one buffer can still cross late (`known-issues/restarted-receiver-forgets-a-paused-client`).
So it can from a worker that restarts on a crawling link while the leader changes. Waiting for every worker that has just started would close this, but then nothing would move for 17 s after each restart of a cluster.
A borrower has no other end that could speak of it, so a new leader does not wait for one that is paused. The test `a_new_leader_holds_the_slot_of_a_silent_borrower_as_the_old_one_would` is expected to fail.
That would need an entry in the log for each borrower, and was not built.

An independent attempt to break the fix restarted the leader six times under three sound uploads. They went on after 2.4 s each time, and kept to the slots. It did not close the two gaps either.
A receiver could keep its tickets on its disk, but every upload would then wait for that disk before it connects, and a worker that is wiped would still forget.

That check also ran the test in `survival` against the programs of ba68945f. It failed in four of six runs.
