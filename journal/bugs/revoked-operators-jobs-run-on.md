# A revoked operator's jobs run on

**How it showed.** In an independent review of rights, `operator-bob` was revoked with status 0, and his job ran on. That of another operator, whose login name was `bob`, failed instead.

**Cause.** The holder was compared with the job's user, which for an operator is whatever the client says.

**Fix.** The leader records the caller's name with the job, and compares that. Making it the job's user was rejected: tokens and cohort stores go by the user, so an upgrade would have parted operators from theirs.

**Test.** `a_revoked_operators_jobs_are_told_by_his_credential_and_not_by_his_login_name`.

**Cost.** Version 7 stores one more name with such a job until it ends.

**The shared `operator.pem`** acts under any name, so its jobs still ran on. The server now tells the leader which sessions use it. A revocation by a file's name stopped no jobs either, and now does
if the holder has no other valid credential. The test is `the_jobs_of_the_shared_operator_credential_fail_when_it_is_revoked`.
