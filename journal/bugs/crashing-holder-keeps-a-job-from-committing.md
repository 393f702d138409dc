# A holder that kept crashing kept a job from committing

**Found by** an independent test of the core.

**How it showed.** One holder had hashed a file, and the other crashed every 8 s, before its own hash was done. `run --adopt` still waited after 156 s, with `--input-timeout 20s`. And after a copy was deleted unhashed, every later job waited 30 s for it.

**Cause.** A job's patience for a worker's hashes began afresh with each session, and with each job.

**Fix.** A job counts the sessions that a worker ends without proving a copy. After three it does without that worker, as without one that is down. A session that lasts twice as long as any before it, and 30 s, is waited for again. The leader also remembers since when a worker has failed to hash a copy, so later jobs ask once and go on.

**Cost.** Such a job commits with those copies uncompared, and its report names them. The first job after a copy's loss still waits 30 s, as does the first after a restart of its worker or the leader.

**Test.** `a_job_does_without_the_hashes_of_a_worker_that_keeps_crashing` and `only_the_first_job_waits_for_a_copy_that_is_gone`.
