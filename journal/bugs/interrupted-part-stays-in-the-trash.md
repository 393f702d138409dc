# An interrupted part stays in the trash

**Found by** the independent check of nights, in one of 25 runs.

**How it showed.** The leader was killed under a job without a cohort store. The job committed under the next, and its output was later removed. One worker's trash still had a part that names every sample.

**Cause.** The log does not have the ids of such a job's parts. To a new leader an uncommitted one is a blob that nobody owns, so it goes to the trash, where no removal finds it. A worker that has restarted cannot say whose it was.

**What a fix needs.** The log would have to reserve each job's ids, as it does for jobs on a store. Deleting every unknown blob of an earlier leader is no way out, since a history that was lost may have committed it.

**A second way.** No worker need fail. If the leader is paused, the workers join the next one over a second late. A job that was cancelled in that gap left its parts in the trash in five of five tries, and one that was
cancelled later left none. The workers still name those parts, so the new leader could delete them. But the record of an ended job does not say whether it worked on a store, and a store may have committed a cancelled job's batch,
which a backup then needs from the trash. So that fix was not made.

**Test.** `a_part_that_is_interrupted_with_its_worker_and_its_leader_goes_with_the_output` and `a_job_that_is_cancelled_before_its_workers_join_a_new_leader_leaves_no_part` are expected to fail.

The check's search for withdrawn samples passed over such a part if it is only in a trash before the last erasures begin, was written within 20 s before or 5 s after a scheduler's fault,
and one of these holds for the next election:

- A worker that has the part, or has lost a disk since, had a fault between 7 s before the writing and the election's end, or joined the new leader late.
- A job without changes was running then, and was cancelled or failed.

The judge's tests have forged records in which the leader is lost alone, or with a worker that never had the part. The excuse should go with this bug.

**Since.** [Labels on blobs](../blob-labels.md) have closed what was open here.
