# A rollback into a night that was never delivered cost its output

**Found by** a review of the fixes for older backups.

**How it showed.** A night commits, and is not delivered. All schedulers are rolled back to its middle, and it is then cancelled or fails. If it listed a withdrawal, or one of its new files was dropped, its blobs were deleted. The newer disks then had an output without a copy.

**Cause.** After a cold start the leader cannot tell a rollback from a restart. After a restart those blobs are scratch with a withdrawn name, and must go. Only the memo of a delivery proved that a history was lost.

**Fix.** Each commit of a version leaves a memo with the workers too. They are heard before the job can go on or be cancelled, and a memo that the log lacks spares what was begun. The commit does not wait for the memo to be stored. So a crash of most workers in that moment, together with the rollback, would still hide it.

**Test.** `a_rolled_back_night_that_was_never_delivered_outlasts_its_cancellation` in the catalog. It was an expected failure, and now recalls whatever memos the lost history has made.

**Cost.** One small message to each worker for each night.

A review of the fix found the loss again if the file was dropped before the point of the rollback, since the run was withdrawn by then. A recalled memo now takes that back, as a restore does.
