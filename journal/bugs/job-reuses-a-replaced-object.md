# A job reused the counts of a replaced object

**Found by** an independent test of cohorts.

**How it showed.** A job without a store gave the old counts of an object on S3, with no warning.

**Cause.** Opening a file stood for checking it, but a worker that remembered the ETag made no request.

**Fix.** ETags are remembered only within one job.

**Test.** `a_job_without_a_store_does_not_reuse_the_counts_of_a_replaced_object`.
