# An erasure took others' pileups out of the trash

**Found by** `checker.nights`, once it let outputs expire.

**How it showed.** A batch has A, B and C. A withdraws, a night counts B and C, and B's file is dropped. All outputs expire. After a restore that night was lost, though it never had A.

**Cause.** One rewrite left out both A and B, and A's erasure unlinked the only batch with B.

**Fix.** The first rewrite keeps B, and a second lets her go to the trash. That alone did not help, since a restored store sought batches only among the blobs that are set aside. It now looks in the trashes too.

This is still open if B is in the trash before A withdraws. An erasure must reach the trash, so the batch there would have to be rewritten first. That means to take it back into the catalog, with members that the store no longer holds,
and to hold the erasure up for as long as a holder of that trash is away. The other way is to keep B in the store for seven days, where she would not yield to a lack of room. Neither has been built.

**Test.** `an_expired_version_outlasts_the_erasure_of_somebody_who_was_only_in_its_batch`. `a_dropped_file_stays_in_the_trash_when_somebody_of_its_batch_withdraws` is expected to fail.

**Cost.** One more rewrite of such a batch.

**Since.** [Labels on blobs](../blob-labels.md) have closed what was open here.
