# An erasure was called complete while a compute-only worker had the sample's pileups

**How it showed.** An independent test of withdrawals found it. Such a worker mapped a night's files and was stopped. Their samples were withdrawn, nothing was shown as pending, and their pileups stayed on its disk for good.

**Cause.** It kept runs like any other worker. But it is not on the roster, and the catalog forgot it once it was gone.

**Fix.** It deletes its kept runs and its jobs' files when it stops, and tells the leader. The catalog names it from before it joins until then. After a crash an erasure is therefore pending until it returns or is forgotten, and no job waits for that. A converted worker's old blobs are never wiped, since one may be a last copy, so it stays pending too.

A restart now costs such a worker its cache. The catalog cannot name those that left under version 8, nor, after a restore, those that have come and crashed since the backup.

**Test.** `a_compute_only_worker_that_stops_wipes_its_pileups_and_is_not_waited_for` and `an_erasure_is_pending_on_a_compute_only_worker_that_has_crashed_until_it_is_forgotten`.
