# A change of leader left a store unfilled

**How it showed.** An independent test of questions killed the leader after a first, ordinary night. `--coverage` of that output was refused for good.

**Cause.** The wish for a fill, and the job's spec, were only in the leader's memory.

**Fix.** The catalog keeps the spec until the store has a head, or the output is gone (`catalog/src/cohort/fills.rs`).

**Test.** `a_new_leader_fills_the_store_after_a_first_night`.

**Cost.** One spec for each data set in the metadata. Each new leader tries a failed fill again.
