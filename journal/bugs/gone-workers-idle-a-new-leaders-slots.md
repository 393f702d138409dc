# Workers that were long gone idled a new leader's slots

**How it showed.** With two slots and two workers that had died earlier, a small upload just after the leader's death took 19 s. Retired workers had the same effect,
at every election and for good.

**Cause.** A new leader [holds two slots](both-ends-paused-on-a-slow-link.md) for each worker that it has not heard from, since that may be paused in two transfers.
The log said which workers had ever joined, but not which had left.

**Fix.** Once a second the leader logs `WorkersGone` for the workers that have no session and on whose account it holds no slot. A new leader does not wait for those.
A worker that is gone, or is about to be, is not welcomed until the log has registered it again, so it can have no grant that a successor does not allow for. That upload now takes 4 s.

The stored list of workers names those that are gone a second time. So its layout is as it was, and every earlier snapshot and backup is read as one in which nobody is gone.

**Test.** Those of `elections` in `coordinator`, which also show that a silent sender is not gone while its slot is held, and that a worker which returns waits for the log.

**Cost.** Two small entries in the log each time that a worker leaves and returns, and one commit before it is welcomed back. Protocol 5 has one more kind of change.

**Left.** A worker that is lost together with the leader still costs two slots for 15 s, once (`known-issues/worker-lost-with-the-leader-idles-slots`). That includes one that fell silent up to 4 s before,
or up to 20 s if it was sending. Nobody can know that it is not paused on a slow link with a full socket, and the bound on transfers comes first.
If all schedulers are rolled back, they may take a worker to be gone that has returned since. They wait for it no more than for one that first joined in the lost history.
Nor do they wait for a worker that joined for the first time just before the leader was lost, if its entry was not yet committed. Such a worker is welcomed at once, as it always was.
The test `a_new_leader_holds_slots_for_a_worker_whose_first_registration_was_not_committed` is expected to fail. Holding its hello back too should close that, and was not tried.

**An independent attempt to break the fix** let workers be noted as gone and return: after an election, a cold start, a rollback, a restore, and an upgrade from the disks of e0185c3 and ba68945f.
Each time all were back within 1.3 s. So were 1,000 real workers that woke at once, and after a restore they took 4 s. With 2 s for each of the schedulers' syncs, the return took 8 s.
By reading, it found that workers which came and went spent the reserve of a scheduler whose disk was full, which is kept for cancelling and removing. Nobody is noted as gone now
until there is room (`a_worker_that_comes_and_goes_spends_none_of_a_full_disks_reserve`). Until then, a dead worker costs each new leader two slots for 15 s.
