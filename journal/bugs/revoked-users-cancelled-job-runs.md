# A revoked user's cancelled job runs after a rollback

**Found by** a review of [the fix for her unfinished jobs](rollback-lets-a-revoked-users-job-commit.md).

**How it showed.** Her job was cancelled, she was revoked, and a rollback lost both. She was refused, but her job ran and committed.

**Cause.** She had no unfinished job at the revocation, so no memo said that her jobs fail.

**Fix.** Every revocation that shuts a user out makes that memo.

**Tests.** `a_revoked_users_cancelled_job_does_not_run_after_a_rollback`, and for the sound case `the_job_of_a_user_who_was_revoked_and_let_in_again_outlasts_a_restart`.

**Cost.** One more entry in the log for each such revocation.
