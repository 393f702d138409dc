# A relabel could erase another person's counts without asking

**Found by** reading the code of the carve.

**How it showed.** A relabel gave one read group of a sum to a withdrawn person. The whole sum was erased, and the store showed nothing lacking.

**Cause.** Only a withdrawal asked, and the carve did whatever the marks said.

**Fix.** The carve itself refuses. The erasure shows as pending until the file is read again or the withdrawal is repeated with `--confirm`.

**Test.** `a_relabel_that_gives_half_a_sum_to_a_withdrawn_person_erases_it_only_once_that_is_confirmed`.
