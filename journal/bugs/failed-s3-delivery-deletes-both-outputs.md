# A delivery to S3 that failed deleted the old output and its own

**How it showed.** An independent test of overwrites had the store refuse one request during the publication. The prefix was empty afterwards.

**Cause.** After a failed completion the client removed every object of Sluice's under the prefix, so that a repeat would find it empty. It also deleted old objects before the new ones were there.

**Fix.** A failure deletes nothing. Old objects under other names go just before `_SUCCESS` appears, and an old output whose objects are all unchanged gets its `_SUCCESS` back. The vouchers of a delivery without `--overwrite` have a name of their own, so its repeat may replace what it left, with the same bytes. An upload that the store has discarded is made again.

**Test.** `a_failed_overwrite_deletes_neither_the_old_objects_nor_its_own`, `a_failed_delivery_keeps_its_objects_gets_no_late_success_and_is_completed_by_its_repeat` and `a_delivery_outlasts_the_deletion_of_an_old_object_during_its_upload`.

**Cost.** A failed delivery can leave objects without `_SUCCESS`. An output may be uploaded three times.

**Left.** S3 replaces one object at a time. A lasting refusal between two of them leaves some of each output until the delivery is repeated.
