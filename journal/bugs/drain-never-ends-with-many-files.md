# A drain did not end if the workers had tens of thousands of adopted files

**How it showed.** An independent tester found it while attacking a related fix. With 40,000 files on three workers and no fault, a worker was still draining after 100 s. An earlier fix of this release had brought it in.

**Cause.** One order asks a worker about some 2,400 copies, and was filled in the catalog's order. During a drain each copy is due again after 3 s, so the first ones took the place of the later ones for ever.

**Fix.** Those come first that have waited longest. The same drain now takes 31 s.

**Test.** `a_drain_ends_though_the_other_copies_do_not_fit_into_a_few_orders`.

**Attack.** Another independent tester saw drains of 15,000 to 97,000 files end, the last after 497 s. With 103,000 on one pair of workers it had not ended after 640 s.
A worker remembered its readings of only 100,000 copies, so it never would have. It now remembers one more for each copy that the latest drain has had read
(`every_copy_that_was_read_for_a_drain_is_remembered_until_the_next`).

**Cost.** The leader sorts the copies that are due.
