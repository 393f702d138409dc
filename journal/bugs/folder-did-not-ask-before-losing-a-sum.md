# A folder gave up the sum of two persons without asking

**Found by** an independent test of archived reads.

**How it showed.** `cohort withdraw` said that a shared file was kept for its other samples, whose counts then could not be had.

**Cause.** Only the catalog knew which lanes share a record.

**Fix.** The withdrawal tries the copy that the next update would make, and asks if that would lose anybody. An update never makes such a copy: the file is added again or dropped.

**Test.** `a_folder_asks_before_it_gives_up_a_sum_of_two_persons`.
