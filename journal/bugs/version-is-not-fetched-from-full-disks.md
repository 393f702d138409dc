# A version is not fetched from full disks

**Found by** an independent test of cohort stores. **It is not fixed.**

**How it shows.** With every worker's disk full, a question fails, and so does a version's delivery through the client. The error names the full disk. A delivery that the workers write themselves succeeds.

**Cause.** What a worker selects for a client becomes a blob on its disk, from which a transfer can be resumed.

**What a fix needs.** The store would have to hold blobs in memory, within a bound, or keep a reserve that others cannot fill. Neither has been tried. No data is lost.

**Test.** [An expected failure](../../known-issues/version-is-not-fetched-from-full-disks).
