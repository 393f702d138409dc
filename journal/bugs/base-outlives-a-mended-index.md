# A base outlived a mended index

**How it showed.** After a bad `.bai` was rebuilt, every later job with `--regions` still took the bad index's counts from its
base.

**Cause.** What an index skips was in a kept run's note, but was neither in the series nor a premise.

**Fix.** Every map gives it as a premise, also when there is no index, so that deleting one counts too.

**Test.** `bases::a_sample_is_counted_afresh_if_its_index_skips_other_reads`.

**Attacked.** An independent check ran five nights with `--regions`, and five with `--only-sites`. The BAM had another file's index on the first two,
and then no index, a `.csi`, and a new `.bai`. All nights but the first of each five built on a base, and each gave the rows of the same reads as SAM
on one machine.

**Cost.** A sample whose index comes, goes or changes is counted afresh once. `variants` is at revision 3.
