# A restore deleted the options of a newer output

**How it showed.** A job with large options was running when a backup was taken. The restore failed it, and 30 s later
its options were deleted. With a newer backup its output could not be fetched.

**Cause.** The leader removed an unused attachment by the same change as a user removes a data set, and that records its
blobs as garbage for good.

**Fix.** What the leader takes out by itself goes by `Change::SetAside` if it has a blob from before the latest cold
start. Such blobs stay until a purge.

**Test.** The simulator's variation `expiry` (`nothing_expires_early_or_is_deleted_on_a_guess`).

**Attacked.** An independent check rolled the disks of three schedulers back to a time when a job with large options was
running, although it had been committed since. It cancelled that job, changed the leader and waited for 45 s. A newer
backup then gave the same output as before.

**Cost.** After a cold start, older attachments take room until `admin purge`, unless
[a user removes their output](removed-options-stay-after-a-restart.md).
