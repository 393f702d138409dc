# A night committed while an old batch had too few copies

**How it showed.** An independent test of the cohort store lost a worker, and ran a night during the repair. It committed, and one more
lost machine took its output. After `store-copies 3`, a night with `--copies 3` committed with two.

**Cause.** A commit counted the copies of the new summaries alone, though the output is read from the batches too.

**Fix.** `commit::await_batches` holds the commit until every batch of the version has its confirmed copies on workers that are up.

**Test.** `a_night_commits_only_when_its_old_batches_have_their_copies`.

**Cost.** Such a night lasts as long as the repair. It fails after `--input-timeout` only if nothing of the store is being copied.
