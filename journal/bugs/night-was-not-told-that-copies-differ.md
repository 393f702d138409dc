# A night on a store was not told that copies differ

**Found by** an independent test of cohort stores.

**How it showed.** Copies of a file turned out to differ after the second night. Only the first was warned, although `data:cohort` stood for the second.

**Cause.** Only jobs that had read a copy themselves were told.

**Fix.** A night that commits while its data set is in doubt is marked, and is told of every difference that is found later.

**Test.** `late_copies::edits_and_nights_on_a_store_do_not_end_the_comparison`.
