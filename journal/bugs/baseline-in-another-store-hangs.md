# A night hung if its baseline lay in a store with other homes

**How it showed.** A run of the checker left a night waiting for range 0 with all workers up. A search for the cause led here, and version 6 hung
in the same way on ten workers, for one of three nights with `--only-sites --since`.

**Cause.** The review reads the ledgers of both stores on one worker, but only its own store's range was gathered.

**Fix.** The ranges of all blobs that the task reads are brought to the same worker.

**Test.** `a_night_is_compared_with_a_version_whose_store_has_other_homes`. Homes are chosen at random, so it can miss the fault, but cannot fail by chance.

**Cost.** One more copy of that ledger is sent.
