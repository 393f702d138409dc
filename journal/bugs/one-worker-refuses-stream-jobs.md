# One worker without `--allow-stream` failed every `stream` job

**How it showed.** An independent check left the setting off one of four workers. A `stream` job failed at once, though the other three could have run it.

**Cause.** The leader did not know of the setting. It gave that worker a task, and the refusal counted as the job's own failure.

**Fix.** Such a worker announces revision 0 of `stream`, which no job has. So the [rule for other revisions](../../crates/mapreduce/src/api.rs) keeps the job's
tasks from it, while it still sends input and holds copies. A job fails at once only if the leader has seen every worker, and all refuse. Otherwise it waits for
one that may run it, says so, and fails after `--input-timeout`.

**Test.** `faults::a_worker_that_may_not_run_programs_leaves_them_to_the_others`, which fails without the fix. The check's scene now commits. An older test
in `job_kinds` still demands the prompt failure where no worker has the setting.

**Attacked.** An independent check gave the setting to one worker of three. Jobs counted all lines of shared files, of an upload, and of files that only the other two had adopted, also lazily or with
`--trust-copies`. They did so with `--copies 3`, across a restart of the leader, and when a worker that was at work came back without the setting. While the only worker that had it was down, a job
failed after `--input-timeout` and said why. A shared file within the roots of only those that lack it fails the job at once. The worker's own refusal is unchanged.

**Cost.** No message changes its form. Where no worker has the setting, and the leader has yet to see one that is down, a job is told so at once but fails only after `--input-timeout`.

**Left.** Nothing that is known.
