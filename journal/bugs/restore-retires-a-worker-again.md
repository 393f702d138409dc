# A restore retired a worker again

**How it showed.** An independent check drained a worker, took a backup, undrained the worker and restored the backup. While that worker was down,
`data adopt` left out its files with status 0, and did not name it.

**Cause.** An adoption does not wait for a worker that is drained and down, and the restored leader believed the backup about that.

**Fix.** A restore marks every worker that the backup has as draining. It still gets no work, but is not retired until the operator drains it again.
The marks are made before the restore enters the log, so older logs replay as they did. They are stored as repeats in the list of workers, so no format changes.

**Test.** `a_retirement_in_a_backup_is_not_believed_until_the_worker_is_drained_again` in `crates/coordinator/tests/restores.rs`.

**Attacked.** An independent check restored a backup, restored a backup of that, and restarted all schedulers. An
adoption still named the retired worker. After one more `drain` and a change of leader it succeeded.

**Cost.** After a restore, adoptions wait for each retired worker, and name it, until it is drained again. `sluice nodes` still shows it as drained.

## After a rollback

**How it showed.** The same steps, with a copy of the scheduler's folder in place of the backup, left the files out too. So did a restore or a rollback to before a worker first joined.

**Cause.** A rollback looks like a restart, and to doubt every retirement after a restart would stop the night's adoption after every power cut. Only the workers outlast a rollback.

**Fix.** A worker's first joining and each `undrain` are recorded as the end of a right: that of adoptions to do without this worker. The workers keep it with the other
[withdrawals](restore-readmits-revoked-credential.md). A leader that is shown one which its log lacks enters the worker in its list and doubts its retirement, before it lets
in the worker that showed it. An adoption waits for all other workers anyway, so it cannot come first. Workers that joined under an earlier build are recorded when they next join.

**Test.** `a_rollback_does_not_retire_a_worker_that_was_undrained` and `a_rollback_does_not_forget_a_worker_that_has_joined_since` in the same file.

**Cost.** The log and the workers' file of withdrawals each have a new variant, in protocol 5. Every worker keeps about 70 bytes for each worker, shows them when it joins, and writes that file when
a new one has come. After a restore or a rollback, a worker that has joined and was retired since must be drained again. A worker whose `undrain` was lost gets no work until that is repeated.

**An independent attempt to break this** drained, undrained and drained a worker, and rolled back. An adoption named the worker until it was drained once more. Ordinary cold starts repeated nothing, and the
folders and backups of version 4 and of an earlier build of version 5 were read. A worker of that earlier build cannot read the new variant, so it gets no session until it is replaced too.
It found one fault. Workers that had joined and were retired since a backup count among the half that a restored leader waits for, and nothing named them, so an operator could not tell which to drain.
The refusal now names up to ten, as `a_restored_leader_names_the_workers_that_it_waits_for` shows.

**Left.** No worker that heard of it may come back, as when all others were down from the joining until the rollback. Every disk that the leader then sees is as it would be if that worker had
never joined, so only `--expect-workers` can tell. `a_rollback_does_not_forget_a_worker_that_joined_while_the_others_were_down` is expected to fail.
