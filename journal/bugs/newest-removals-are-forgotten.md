# The newest removals can be forgotten first

**How it showed.** An independent tester of the core found it. After 50,000 removals and a restart of all schedulers, a worker was down while two data sets were removed.
When it came back, it kept the blobs of the first, and the leader warned that another leader had made a commit. Nothing is lost.

**Cause.** The catalog remembers 50,000 ranges of removed ids, and forgets the lowest. Each cold start draws a random offset for its ids, so the newest can be the lowest.

**Fix.** None was tried. Forgetting other epochs first changes how existing logs replay, and a mistake there deletes data, whereas this bug only wastes room.

**Test.** `the_latest_removals_are_remembered_though_older_ones_have_higher_ids` is expected to fail.

**Since then,** the catalog keeps the order of its removals, and forgets the earliest first.
