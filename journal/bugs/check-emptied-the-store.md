# A check with `--reuse none` emptied the cohort store

**Found by** an independent test of the operator's tools.

**How it showed.** An adopted file was archived after such a job. The store had given up all of its members, could not be filled, and every night failed. After a check of one sample no fill was even tried.

**Cause.** The job's commit retired the members before any had a successor.

**Fix.** Only those of uploads are retired. Those of adopted files are marked, and the next fill or night makes again each whose file is there. To run every check on the store was rejected: it would no longer be independent of the store, and a job with a plan of its own cannot.

**Test.** `a_file_that_is_archived_after_a_check_still_counts_and_the_others_are_taken_in_again`.

A review of the fix found two faults. Each night waited 30 s for a former holder of an archived file, as it does for a carved member. And a night that could not add to the store failed. It now reads the files if all are there, and else uses the members.
