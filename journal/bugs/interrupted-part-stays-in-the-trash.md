# An interrupted part stays in the trash

**Found by** the independent check of nights, in one of 25 runs. It is open.

**How it showed.** The leader was killed under a job without a cohort store. The job committed under the next, and its output was later removed. One worker's trash still had a part that names every sample.

**Cause.** The log does not have the ids of such a job's parts. To a new leader an uncommitted one is a blob that nobody owns, so it goes to the trash, where no removal finds it. A worker that has restarted cannot say whose it was.

**What a fix needs.** The log would have to reserve each job's ids, as it does for jobs on a store. Deleting every unknown blob of an earlier leader is no way out, since a history that was lost may have committed it.

**Test.** `a_part_that_is_interrupted_with_its_worker_and_its_leader_goes_with_the_output` is expected to fail. The check's search for withdrawn samples passes over a part of such a job that is only in a trash
before the last erasures begin, if it was written within 20 s before or 5 s after a scheduler's fault. That is weaker than it was, and should go with this bug.
