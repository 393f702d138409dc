# A withdrawal took a relative's expired output out of the trash

**Found by** [the catalog's model](../catalog-model.md), which excused it.

**How it showed.** An output of `--samples ann` expires, and Bea, who shares Ann's file, is withdrawn. A restore could no longer bring the output back.

**Cause.** A version is read from its members, and that member has Bea's reads. The hidden output was recorded with all of the member's lanes, so her withdrawal removed it unasked.

**Fix.** A hidden output has only its job's lanes. The erasure waits for it, as it does for such an output that is kept. The store shows the member as kept for earlier versions, and the withdrawal names the output. Repeating it with `--confirm` gives the output up.
A first withdrawal's `--confirm` does not, since it is mostly given for other reasons.

**What was not built.** A restored catalog could read the version from the carved member. It would have to make the ledger's summary again, which nothing can, and would need the expired job's reference.

**Cost.** Such an erasure takes up to seven days longer, unless the owner confirms.

**Tests.** `a_restore_brings_back_an_expired_subset_whose_file_has_a_withdrawn_relative`, which was expected to fail, and `an_erasure_shows_that_it_waits_for_an_expired_subset_until_that_is_given_up`.
