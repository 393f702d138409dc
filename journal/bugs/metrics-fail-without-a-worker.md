# The leader's metrics failed until a worker had joined

**How it showed.** After a restart of the schedulers with no worker, `/metrics` on the leader gave 503, and Prometheus reported that nobody led.

**Cause.** Prometheus has an analyst's credential, and [analysts wait](revoked-credential-just-after-a-restore.md) until a worker has told the leader what was revoked.

**Fix.** The leader then gives its own metrics, as a follower does, and nothing of the cluster. The alert `SluiceServesNoAnalyst` fires on a leader without those.

**Test.** `a_leader_that_waits_for_its_first_worker_gives_an_analyst_its_own_metrics` in `sluice`, and a case in `deploy/prometheus/alerts-test.yml`.

**Cost.** None.

**Left.** The cluster's metrics are missing for that time, since the credential may have been revoked.

An independent review read the change and its alert, and found nothing to mend.
