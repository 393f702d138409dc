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

**Left.** A rollback of the schedulers' disks still undoes an `undrain`: `known-issues/rollback-retires-a-worker-again` is expected to fail. It looks like a restart, and the same rule
would stop the night's adoption after every power cut. The workers could keep each `undrain` as they keep withdrawn rights, which would do if one that heard of it is up.
That was not built, for lack of time, and neither was a warning. A worker that joined after the backup is known only by `--expect-workers`.
