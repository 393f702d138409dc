# The old copies of a worker that had become compute-only counted

**How it showed.** An independent test of the stored data found it. A worker was drained, forgotten and started with `--compute-only` on its old disk. A night was then confirmed on its copies, and a stand-in was given up for its adopted file. Both were lost with it and one other worker. A drain relied on such a copy too.

**Cause.** Several places each chose which holders to count. Those for stores and adopted files left out only workers that were down or draining.

**Fix.** All [count with one function](../which-copies-count.md). Such a copy may still be read, and copied from.

**Test.** `a_copy_on_a_compute_only_worker_counts_for_no_commit_and_no_listing`, `an_adopted_copy_on_a_compute_only_worker_ends_no_stand_in_and_is_not_listed` and `a_drain_does_not_rely_on_an_adopted_copy_on_a_compute_only_worker`.
