# A revoked user's jobs run on

**How it showed.** An independent review of the documents found it among the limits. Her jobs went on reading data, and her `stream` programs went on running.

**Cause.** A revocation only shut out connections.

**Fix.** `credentials revoke HOLDER` then has the leader fail her unfinished jobs, and succeeds only once they have ended. The revocation alone cannot do that, since it looks the same after a mere renewal.
For that reason a rollback to before both brings such a job back. She can read nothing of it.

**Test.** `a_revoked_users_jobs_fail_unless_she_keeps_a_credential`.

**Cost.** One more request.
