# One full disk blocked an erasure

**Found by** an independent test of the rule that a rewritten batch has as many copies as the old one.

**How it showed.** One of three workers had a full disk. After a withdrawal every rewrite failed, and her pileups stayed on all three.

**Cause.** The new batch waited for a third copy, for which there is room only once the old batch has gone.

**Fix.** While a store has something to erase, a part for whose further copy no machine has room needs only the copies of any commit.
That holds for a merge of small batches too, since a store takes one step at a time.

**Test.** `an_erasure_does_not_wait_for_room_for_a_third_copy`.

**Cost.** Such a batch has two copies until there is room for the third.
