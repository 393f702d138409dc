# A failed join left a file behind

**How it showed.** `a_last_copy_that_fails_a_read_is_kept_and_counts_again_when_the_fault_has_passed` failed in one run of `make test`. The blob was mended,
but a file stayed in `damaged`. A join had fallen short just before the worker's own copy read well again.

**Cause.** The worker then forgot that the blob was damaged, but not what the join had left. Only a restart deleted that.

**Fix.** It deletes that file, as it does when a new copy arrives.

**Test.** `what_a_failed_join_has_left_goes_when_the_copy_reads_well_again`. The test that failed is unchanged.

**Attack.** An independent tester let a join fall short on real workers, and mended one copy. The download was right, and `damaged` was empty.

**Cost.** None.
