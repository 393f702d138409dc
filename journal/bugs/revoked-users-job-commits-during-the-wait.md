# A revoked user's job committed after a rollback

**Found by** a review of the design.

**How it showed.** A job had failed, since its user was revoked. The scheduler was rolled back, and two of five workers returned that had missed the revocation. The job ran on those, and committed.

**Cause.** Requests waited until half of the workers had shown their memos. Jobs that the log already had did not.

**Fix.** On a cluster with credentials, no output is verified for its commit while that doubt lasts. Every commit passes that one place. Holding the job's start was the other option, but the workers would then drop what they hold of every sound job.

**Test.** `a_revoked_users_job_does_not_commit_on_the_workers_that_have_missed_the_revocation`, which fails without the fix.
