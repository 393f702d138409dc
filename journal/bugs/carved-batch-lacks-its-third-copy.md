# A withdrawal could take her relatives' pileups from three copies to two

**Found by** an independent reading of the code. It was not seen on a cluster.

**Cause.** A carved batch committed at two copies, like an append, and its original could be erased before the third was made.

**Fix.** A carve names the batches of its originals as those that it replaces, like a merge.

**Test.** `a_carved_batch_has_three_copies_before_it_is_committed`.

**Cost.** A night that waits for a carve also waits for its third copy.
