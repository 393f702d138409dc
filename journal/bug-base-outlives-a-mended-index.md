# A base outlived a mended index

**How it showed.** After a bad `.bai` was rebuilt, every later job with `--regions` still took the bad index's counts from its
base.

**Cause.** What an index skips was in a kept run's note, but was neither in the series nor a premise.

**Fix.** Every map gives it as a premise, also when there is no index, so that deleting one counts too.

**Test.** `bases::a_sample_is_counted_afresh_if_its_index_skips_other_reads`.

**Cost.** A sample whose index comes, goes or changes is counted afresh once. `variants` is at revision 3.
