# A second run cancelled the first one's fill

**Found by** an independent test of archived reads.

**How it showed.** Of two whole runs only the second got a store, and the listing did not say which.

**Cause.** There was one fill for each data set.

**Fix.** There is one for each store and reference, and the listing shows each store's options.

**Test.** `runs_that_end_one_after_another_each_get_their_store`.
