# A job did without a slow worker, though the only other had a stale mount

**How it showed.** An independent check ran the simulator's `lasting-cuts` on new seeds. With seed 5201322, a job did nothing for over four minutes and gave no reason, until
the run's time was up. Of three workers one was drained, one had found the shared input bad, and the third had taken 11 s for a flush.

**Cause.** The job [avoided the third for its silence](disk-dies-under-a-flush.md), for a minute and the job's own age. It [takes such a worker back](only-reader-avoided.md) as soon as it has
to wait for something. But it noted a wait for a worker only if all were distrusted with the input, and counted the avoided one as trusted.

**Fix.** Workers that the job avoids are left out of that count (`review_readers`). So the wait is noted, and they are taken back after a second.

**Test.** `a_job_goes_back_to_a_silent_worker_if_the_only_other_has_a_stale_mount` in `sim` allows 60 s. Its jobs take up to 114 s without the fix, and up to 38 s with it. The seed passes too.

**Attacked.** A second reader found no way for the new wait to fail a sound job, since it lapses a second after the worker is taken back. The reader noted, and did not try, that no wait is noted if all
other workers that may run the job leave. The job then does without the silent one until its time is over.

**Cost.** None.

**Left.** The slow worker still maps its input again, three times at most.
