# A revoked credential was served just after a restore

**How it showed.** Until the first worker joined, a restored leader listed the names of files to a credential that had been revoked since the backup.

**Cause.** Only the workers [remember](bug-restore-readmits-revoked-credential.md) such revocations, and the leader did not wait for them.

**Fix.** After every cold start the rights are in doubt, since a rollback looks like a restart. Analysts' requests are put off until every known
worker has joined, or until 4 s after the first, by when every worker that runs has called. The log records that, so a later leader does
not wait again. After a restore, operators wait too, except for `sluice nodes`, but only for the first 4 s of a term.

The client used to give up a submission at the first temporary refusal. It now does so only for a full queue or quota, and otherwise waits.
`a_full_queue_is_reported_at_once` played the full queue with a code that the leader never gives for one, and now uses the real one.

**Test.** `until_a_worker_has_joined_a_restored_cluster_serves_only_operators` in `sluice`, and `restores` in `coordinator`.

**Cost.** After most schedulers have restarted, analysts cannot list or submit anything until a worker is up, and wait 4 s more if any is missing.

**Left.** While no worker runs, a revoked operator is served (`known-issues/revoked-operator-after-a-restore-without-workers`). The schedulers
then know only the backup, which is the same whether or not she was revoked later, so they could refuse her only by refusing every operator.
After a rollback, which they cannot tell from a restart, she is not made to wait for workers that run either. By the same argument, if
only workers that missed a revocation are up, it is made again only when another joins.

An independent review read every way in to the leader's requests, and found that the HTTP API and lazy adoptions pass the same check. It saw `restores` and
`a_submission_waits_for_what_the_leader_lacks` fail without their fixes. It found one more cost: Prometheus has an analyst's credential, so the leader's
`/metrics` fails until a worker is up, and the alert `SluiceHasNoLeader` fires. An alarm is due then, so only its text has changed.
