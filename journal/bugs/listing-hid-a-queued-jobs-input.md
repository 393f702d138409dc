# The listing hid the lost copies of a file that only a queued job still had

**How it showed.** An independent test of the stored data found it. A file was replaced while a job waited for it, and one of its holders died. `data ls` showed two copies and no alert was raised, so the operator took out the other holder.

**Cause.** The listing counted only the present files of a data set.

**Fix.** It counts all that are kept. The alerts and the metrics go by it.

**Test.** `the_listing_counts_a_file_that_only_an_unfinished_job_still_has`.
