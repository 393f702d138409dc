# A restore undoes a withdrawal

**How it showed.** An independent test of restores found it. A person was withdrawn after the backup, and the night after the restore counted and delivered her, with status 0.

**Cause.** The workers remembered revocations and withdrawn shares, but not withdrawn samples.

**Fix.** They keep the hashes of her name and of her files as a memo. When the log recalls it, the same entry drops and marks her files again.
A cluster without credentials now also holds back jobs over data sets until the workers have been heard.

**Test.** `a_withdrawal_outlasts_a_restore_and_a_rollback`.

**Cost.** Up to 16 MB on each worker, and in its first message. After most schedulers were down, such a job waits until all workers have joined, or for 4 s after the first.
A withdrawal is still confirmed before the workers have stored it.
