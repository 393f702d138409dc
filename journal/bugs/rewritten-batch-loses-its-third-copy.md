# Upkeep took a batch from three copies to two

**How it showed.** An independent test of the cohort store removed the night before, so that a batch was rewritten, and then lost two machines.
A version that had had three copies was gone.

**Cause.** A merge committed at two copies like any job, and gave up the old batch in the same step.

**Fix.** A merge's part is durable only when it has as many copies as the blobs that it replaces have at that moment (`Cluster::is_durable`).
So an erasure still goes on with two machines left.

**Test.** `a_rewritten_batch_has_three_copies_when_the_old_one_goes`.

**Cost.** A merge or an erasure ends later by the time of its third copy.
