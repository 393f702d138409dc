# A removed output left its options after a restart

**How it showed.** An independent check restarted a whole cluster and removed an output. The job's large options were still on
the workers 150 s later.

**Cause.** The leader takes an unused attachment out by itself, and [sets it aside](restore-deletes-options-of-newer-output.md) if it is older
than the latest cold start. It did not know that a user's removal had made it unused.

**Fix.** A removal that a user asks for also records the blobs of the output's attachments as removed. That is no guess: their names are made
of the user, the token and the options, so a lost history can have used them only for the same submission. An expiry records nothing.

**Test.** `options_from_before_a_cold_start_are_deleted_only_if_a_user_removes_their_output`.

**Cost.** None. Nothing new is stored.

**Left.** Older blobs that no user has removed still wait for a purge: expired outputs, a reference that all of a user's jobs share, and the parts
of a job that was interrupted (`known-issues/expired-output-stays-after-a-restart`). That cannot be mended. The disks and the workers after a restart can be, byte
for byte, those after a rollback that has lost a commit or a longer `keep-outputs`, and there the deletion would lose confirmed data. The same holds when only
[most schedulers](lagging-survivor-sweeps-confirmed-blobs.md) restart, since the survivors may have missed that commit.
