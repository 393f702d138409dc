# A small reference that could not be saved failed its task

**How it showed.** An independent attempt to break [the fix for small references](small-reference-lost-in-a-restart.md) deleted `small-cache`
on three running workers, as one may with a cache. The next job with a small reference had not ended after 40 s.

**Cause.** An error in saving the copy was the task's failure, though the task had the reference in memory.

**Fix.** The task goes on without the copy.

**Test.** The end of `a_job_keeps_a_small_reference_though_its_worker_restarts` in `variants`.

**Cost.** None. Such a worker cannot give the job its reference after a restart, as before.
