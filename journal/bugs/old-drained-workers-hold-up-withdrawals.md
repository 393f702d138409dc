# Workers that were drained long ago hold up every withdrawal

**Found by** a review of [the fix for changes of the roster](../rights-fail-closed.md#when-the-roster-changes).

**How it showed.** Two of four workers were lost and drained. The other two were drained for a while. Every later withdrawal or revocation ended with status 4.

**Cause.** While all workers are drained they all count. The lost ones were half of that roster, so it never stored its next change, and each withdrawal needed most of it for ever.

**Fix.** When the last worker leaves service, the drained ones that are gone are *retired*. They count neither for a confirmation nor after a cold start, until they are undrained. A memo tells that to a log that has lost it.
Leaving them out of the confirmation alone would not be safe, since they could then end a start's wait by themselves. We first had no memo, and had such a log wait for all workers, which kept it from starting without the lost ones.

**Tests.** `workers_that_left_long_ago_hold_up_no_revocation_after_all_others_were_drained` and `retired_workers_end_no_wait_after_a_rollback_to_or_beyond_a_time_when_all_were_drained`.
`a_revocation_outlasts_a_rollback_to_any_of_the_rosters_before_it` tries random histories, and passed on 20,000.

**Cost.** Version 7 stores their names, and has one more kind of memo. If the workers that still count are then lost too, a withdrawal waits until they are forgotten.
