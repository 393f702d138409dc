# There was no reserve below eight places

**How it showed.** With `--max-running 4`, one analyst's four endless jobs kept another's queued beside idle threads.

**Cause.** The reserve was an eighth, rounded down.

**Fix.** It is rounded up, for the queue too.

**Test.** `a_cluster_of_few_places_keeps_one_for_another_analyst`.
