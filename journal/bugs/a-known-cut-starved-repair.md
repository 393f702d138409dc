# Copies across a known cut starved repair

**Found by** an independent test of the promises about copies.

**How it showed.** One rack was cut off and a worker died. After 90 s some small blobs still had one copy, though their holders had idle neighbours.

**Cause.** Blobs that were on two machines tried the other rack for ever, and a blob with one copy had no priority over them.

**Fix.** Last copies go first, and no copy is begun across a cut that is known.

**Test.** `copies_that_cannot_cross_a_known_cut_do_not_hold_up_last_copies` in `sim`.

**Cost.** None.
