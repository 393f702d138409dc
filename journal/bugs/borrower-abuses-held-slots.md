# A borrower could use held slots against other users

**How it showed.** An independent attempt to break [the holds](crawling-port-outlasts-the-margin.md) found two ways, and showed them on a whole leader.
One `Queued` from a borrower kept each of its slots empty for 30 s after the loan. And while any slot was held, no loan was preempted for a user who found the switch full.

**Cause.** A borrower stands for both ends of a loan, so it was believed as a sender is. The test for a full switch counted only the slots that were in use.

**Fix.** What a borrower says of a port keeps no loan's slot, since an honest one never says anything. Held slots count towards a full switch.

**Test.** `a_borrower_cannot_keep_a_slot_by_saying_that_its_port_crawls` and `endless_loans_are_preempted_though_one_slot_of_the_full_switch_is_only_held` in `loans`.

**Cost.** None.

**Left.** A liar cannot be told from a crawling port or a paused machine, and the bound on transfers comes first. So a borrower that falls silent still idles its slots for 15 s,
and a client idles the slot of each of its uploads for 30 s. Their user is charged for that. In a leader's first 30 s, any session can also idle one slot by speaking of an earlier
leader's transfer, and nobody is charged.
