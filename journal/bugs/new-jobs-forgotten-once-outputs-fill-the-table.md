# Failed jobs were forgotten at once when 10,000 outputs were kept

**How it showed.** An independent tester of the core found it. On a cluster with 10,000 outputs, `sluice status` and `sluice wait` knew nothing
of a failed job as soon as the next had been submitted.

**Cause.** The limit of 10,000 counted all jobs, but only an ended job without an output can be forgotten. When outputs filled the table, those were the newest.

**Fix.** The limit counts only the jobs that can be forgotten. A log of version 4 must still forget what it did, since it may have used a forgotten job's
token for a new job, and without that job all later ones would get other numbers. So the new rule holds from the entry that gives the cluster its secret,
which every leader of version 5 makes before it serves.

**Tests.** `the_latest_jobs_are_remembered_however_many_outputs_are_kept` in the coordinator. `a_log_of_version_4_keeps_the_output_of_a_job_that_took_a_forgotten_token`
guards the replay.

**Attack.** Another independent tester upgraded a cluster of the last release with 10,000 outputs and a reused token. It kept its catalog, and remembered new failed jobs through an election and a restore.

**Cost.** The metadata holds up to 10,000 records of ended jobs besides those of the outputs, which count towards their owners' limits. No format has changed.
