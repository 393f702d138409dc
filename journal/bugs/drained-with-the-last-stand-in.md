# A new leader called a worker drained that had the last stand-in

**Found by** an independent test of drains.

**How it showed.** The two holders of a stand-in went down during their drain. After an election both were shown as drained.

**Cause.** The log did not say who held stand-ins.

**Fix.** It does, as for any blob.

**Test.** `no_leader_calls_a_worker_drained_that_is_down_with_the_last_stand_in` in `sim`.

**Cost.** A new field in the catalog.
