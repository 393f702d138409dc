# A rollback kept a withdrawn person's stand-in

**Found by** a review of the fixes for stand-ins.

**How it showed.** The lost history had made a stand-in of some other removed file. Hers, on a worker that was down, was then set aside and not deleted.

**Cause.** The memo named no content, and so voided every removal.

**Fix.** At first it got 12 bits of the stand-in's id, so that one removal in 4,096 was still voided by each unrelated one. It now has [the whole id](restore-deletes-a-newer-data-sets-stand-ins.md).

**Test.** `a_lost_history_claims_only_the_stand_ins_that_it_has_not_withdrawn`.
