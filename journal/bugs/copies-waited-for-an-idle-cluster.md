# Stand-ins and third copies waited for an idle cluster

**Found by** an independent test of the promises about copies.

**How it showed.** Beside eight loops of look-ups, one long job, or a store's fill that waited for a lost file, no stand-in and no third copy was made for over a minute. The next lost machine then destroyed data.

**Cause.** They began only while no client was served, nothing else crossed the switch, and neither end had a task or a partition. The bound on that was an hour, and began again with each leader.

**Fix.** [One queue](../one-repair-queue.md) for all copies, which looks at no job or client.

**Test.** `copies_return_within_two_minutes_of_each_loss_under_any_steady_load` and `third_copies_are_made_beside_a_long_job` in `sim`.

**Cost.** Work that follows a commit shares the switch with its third copies. The design note has figures.
