# One disk of an abandoned restore overruled the cluster

**Found by** an independent test of the operator's tools.

**How it showed.** A backup was restored, and then given up because the old disks turned up. Later one scheduler started with the folder of that restore. The other two replaced their logs with it, and forgot an upload and a job.

**Cause.** A restored history passed for the successor of every state of the original one.

**Fix.** It does not supersede a history that most schedulers have. They wait, and say how to choose.

**Test.** `a_restore_supersedes_only_a_minority_that_is_not_running`. Its predecessor asserted the old rule.

**Cost.** If most disks really are from before a restore, the operator must now move them away.
