# A revoked credential was served just after a restore

**How it showed.** Until the first worker joined, a restored leader listed the names of files to a credential that had been revoked since the backup.

**Cause.** Only the workers [remember](restore-readmits-revoked-credential.md) such revocations, and the leader did not wait for them.

**Fix.** After every cold start the rights are in doubt, since a rollback looks like a restart. Analysts' requests are put off until every known
worker has joined, or until 4 s after the first, by when every worker that runs has called. The log records that, so a later leader does
not wait again. After a restore, operators wait too, except for `sluice nodes`, even if the schedulers restart meanwhile. At first they waited for only 4 s, but a revoked
operator could then read and remove anything while no worker ran.

The client used to give up a submission at the first temporary refusal. It now does so only for a full queue or quota, and otherwise waits.
`a_full_queue_is_reported_at_once` played the full queue with a code that the leader never gives for one, and now uses the real one.

**Test.** `until_a_worker_has_joined_a_restored_cluster_only_lists_its_nodes` in `sluice`, and `restores` in `coordinator`.

**Cost.** After most schedulers have restarted, analysts cannot list or submit anything until a worker is up, and wait 4 s more if any is missing.
After a restore that goes for operators too. If every worker is lost, one with an empty folder ends the wait.

**Left.** After a rollback, a revoked operator is served until a worker joins (`known-issues/revoked-operator-after-a-rollback-without-workers`). The schedulers'
disks are then those of a plain restart, so they could refuse her only by refusing every operator after every restart. By the same argument, if
only workers that missed a revocation are up, it is made again only when another joins.

An independent review read every way in to the leader's requests, and found that the HTTP API and lazy adoptions pass the same check. It saw `restores` and
`a_submission_waits_for_what_the_leader_lacks` fail without their fixes. It found one more cost: Prometheus has an analyst's credential, so the leader's
`/metrics` failed until a worker was up. That [has been fixed](metrics-fail-without-a-worker.md).

**Since then.** This has been redesigned: [a right is checked at every use](../rights-at-every-use.md).
