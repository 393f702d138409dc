# With both ends paused, a slow link outlasted the margin

**How it showed.** Ports of 100 Mbit/s, one link at 200 kbit/s, and both ends paused: the sender's kernel went on sending for seconds
after the slot had gone to another.

**Cause.** Only a running end resets the connection, and the margin allows for the kernel's buffer at the nominal rate.

**Fix.** The slot and its ports stay empty until one end has spoken after the end of the lease, or has closed its session. Either means that it has reset
the connection. If both stay silent, the wait ends after 15 s more, which is enough for a 750th of a fast port's rate.
A first try waited for 30 s. With one slot that outlasted the patience of a client, and `ends_that_lose_the_schedulers_but_not_each_other_stop_by_themselves` failed.

That left a new leader, which knows nothing of earlier transfers. But each transfer has a worker at one end at least, and a worker is in two at most. So a new leader now keeps
two slots empty for each registered worker, until that has joined it or for 15 s beyond its usual wait. A worker that joins has reset its old connections.
The wait also [no longer ends when only the receiver is heard](crawling-port-outlasts-the-margin.md).

**Test.** `a_slot_is_held_while_its_sender_is_silent_but_not_for_ever` and `a_new_leader_holds_two_slots_for_each_worker_until_it_has_joined_but_not_for_ever` in `coordinator`,
and `ends_that_are_paused_on_a_slow_link_keep_their_slot_under_a_new_leader` in `survival`, which read a peak of 2 before.

**Attacked.** An independent check paused both ends of a download for 9 s, so that the sender was a worker, while an upload wanted the only slot. The
worker's link had 200 kbit/s, 100 kbit/s or a loss of 20%. The meter's peak was 1 each time, and the file came whole.

**Cost.** If a sender freezes, loses power or is cut off from the leader, one slot is idle for up to 15 s more. After each election, so are two slots for each worker that is
missing, even if it has long been dead. With few slots or many missing workers, nothing moves for that time.

**Left.** A still slower link, which [cannot be told from a dead machine](crawling-port-outlasts-the-margin.md). Nor did a new leader wait for a client, since nobody
kept a list of those, which [has since been fixed](paused-client-is-unknown-to-a-new-leader.md) unless its receiver restarts too. At most the sender's buffer crosses late,
which is 20 ms of the port's rate and at least 32 kB.

**An independent check.** The renamed test expects a hold for a silent sender alone, where the old one expected 2 s. That is stricter about the slots, and a cost in time that is recorded above.
A sender or a borrower that is killed still frees its slot in about 2 s, and the tests of that are unchanged.
The check showed the gap for clients with real processes. It is not impossible to close: the worker that was receiving could tell the next leader
to hold a slot. But that worker resets the connection first, and so cannot tell a paused client from a sound one. Each upload under way at an election would idle a slot for 15 s. This was not built.
A client that runs on its crawling link kept its slot when the leader was paused, and when it was cut off.
With four slots and two dead workers, a small upload just after the leader's death took 19 s. The cluster never forgets a worker's name, so retired workers add to this for good.
Leaving out those that are drained would break the bound: the log says only that a drain has begun, and a draining worker still sends its blocks and its map outputs.
A safe fix needs a new entry in the log, which says that such a worker has gone, and which is undone before it gets another slot. That was not built.

Both were built later: see [gone workers](gone-workers-idle-a-new-leaders-slots.md) and [paused clients](paused-client-is-unknown-to-a-new-leader.md).
