# One worker without the reference held a job up

**How it showed.** After `sluice submit`, with one of four workers unable to read the reference, the job waited and then
failed.

**Cause.** Partitions were placed on that worker and never moved, and nothing took over its map outputs or its input.

**Fix.** Ten seconds after a job first finds a file missing, the workers that lack it no longer pass `can_run`, which
placement, eviction, stage maps and the shares of input all ask. A job that is idle has them look again every ten
seconds, since a mount may have been late.

**Test.** `a_submitted_job_does_without_a_worker_that_lacks_it` and `a_submitted_job_finds_a_reference_that_comes_late`.

**Attacked.** An independent check kept the reference outside the roots of two of four workers, asked for four reducers, and changed the leader just
after `submit`. In two stages and in one, the job committed one machine's output about 11 s later, with no client waiting.

**Cost.** If the upload takes longer than ten seconds, work moves that could have stayed.
