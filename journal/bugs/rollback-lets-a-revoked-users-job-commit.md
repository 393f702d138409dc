# A rollback lets a revoked user's job commit

**How it showed.** An independent test of rights rolled the schedulers back to before a revocation. That was made again, but the job that had failed for it ran and committed.

**Cause.** Only the revoking client's request failed her jobs, and the workers did not remember it.

**Fix.** It is a memo too. When that is recalled, her unfinished jobs from before the start fail.

**Test.** `a_revoked_users_job_fails_again_after_a_rollback`.

**Cost.** One more entry in the log, if she has jobs.
