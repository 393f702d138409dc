# A first delivery could not be completed on a store without conditions

**Found by.** An independent comparison with the last release.

**How it showed.** One request of a delivery to an empty prefix failed. The repeat was refused for an `--overwrite` that nobody had given.

**Cause.** The store was tried for conditions whenever the prefix had objects, even the failed try's own.

**Fix.** It is not tried if, without `--overwrite`, each of those objects is only replaced by the same bytes.

**Test.** `a_first_delivery_is_completed_on_a_store_that_does_not_heed_conditions`.

**Cost.** On such a store the repeat is no better guarded against another writer than the first try was.
