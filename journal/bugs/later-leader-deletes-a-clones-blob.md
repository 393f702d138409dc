# A later leader deleted a clone's blob

**Found by** [a review of tests that had lost strength](../tests-that-lost-strength.md).

**How it showed.** A running scheduler and its clone gave one id to two blobs. The winner's was removed. A leader that later met the other's holder had it deleted for good.

**Cause.** Only the leader that applied a removal knew the blob's hash, and only for the holders that were up. The catalog kept the id alone.

**Fix.** The catalog keeps the hashes of the latest 20,000 removed blobs, and each order to delete one names its hash.

**Test.** `a_clones_blob_is_kept_by_later_leaders_when_another_with_its_id_has_been_removed` and `a_clones_blob_is_kept_if_another_with_its_id_was_removed_before_its_holder_came`, which were expected failures.

**Cost.** The metadata grows by about a megabyte at most. A removed blob's hash stays in it until later removals push it out.

**Left.** Older removals go by the id, which `a_clones_blob_is_kept_however_much_is_removed_before_its_holder_comes` shows. So do those of cohort stores, which record only runs of ids.
To move such blobs to the trash instead would keep an erased person's data for a week.
