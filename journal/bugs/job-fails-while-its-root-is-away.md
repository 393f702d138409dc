# A job failed while the worker with its root was away

**How it showed.** An independent tester of the operator's tools found it. Only one of three workers had a file's folder among its roots. A job over that file failed as for a wrong path
if that worker was down for 10 s, had yet to join a new leader, or was draining.

**Cause.** [Refusals for roots](shared-path-outside-one-workers-roots.md) were counted like those for a missing file, where most workers outvote the few that are away. But each worker has roots of its own.

**Fix.** Once a worker has found the file outside its roots, the job fails at once only if every worker that has ever joined has refused it. Those that may not run the job do not count, nor do those that
have been told to drain and are down. A draining worker that is up is asked too. For any other the job waits, names it in its status, and fails after `--input-timeout`.

**Test.** `a_job_waits_for_the_only_worker_with_its_root_and_names_it` and `a_path_outside_the_roots_waits_for_a_dead_worker_only_until_the_timeout_or_its_drain` in `sim`.

**Attack.** Another independent tester killed, paused, drained and delayed the workers with the roots, and the jobs waited and committed. A job still fails at once if the only such worker
is draining and is paused across an election, since it is then taken for retired.

**Cost.** While a worker is down and has not been told to drain, a path that is outside all roots fails only after `--input-timeout`, though the status gives the reason at once. The same goes for a draining
worker that lacks the job's attachments, and so cannot be asked. A draining worker that is asked is not shown as drained until that job has ended.

**Left.** A worker that has been told to drain and is down is taken to be retired. If only it has the root, the job fails at once.
`a_job_waits_for_the_only_worker_with_its_root_though_that_restarts_in_its_drain` shows that, and is expected to fail.
