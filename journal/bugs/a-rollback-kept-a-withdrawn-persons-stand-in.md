# A rollback kept a withdrawn person's stand-in

**Found by** a review of the fixes for stand-ins.

**How it showed.** The lost history had made a stand-in of some other removed file. Hers, on a worker that was down, was then set aside and not deleted.

**Cause.** The memo named no content, and so voided every removal.

**Fix.** It has 12 bits of the stand-in's id, which bounds the memos. One removal in 4,096 is still voided by each unrelated one.

**Test.** `a_lost_historys_stand_in_voids_the_removal_of_only_its_own_content`.
