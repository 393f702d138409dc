# Slow syncs prevented every election

**How it showed.** With syncs of 2.5 s, a lost leader was never succeeded, and the message advised replacing schedulers
that were alive.

**Cause.** A vote had to be stored and answered within 2 s, and the next campaign began sooner still.

**Fix.** A voter reports progress while it stores its vote, and is then not called missing. A late vote counts once all
voters so far have confirmed that they remember theirs, which keeps the bound that a restarting member relies on.
Members tell each other how long their syncs take, and after voting begin no campaign for three times that
(`consensus/src/pace.rs`).

**Test.** `a_leader_is_elected_although_each_sync_outlasts_every_timeout` in `survival`.

**Attacked.** An independent check gave five schedulers syncs of 1, 3, 4, 5 and 6 s, and paused the leader for good. A change was committed 46 s
later. All five were then restarted together, and the next change was committed after 89 s.

**Cost.** None while syncs are fast.
