# One expired scheduler ended a waiting `run`

**Found by** an independent test of the operator's tools.

**How it showed.** One of five schedulers had an expired credential, and the others were paused for 15 s. The command exited 1 as denied, and the job was never delivered.

**Cause.** A fault in the other end's credential was taken for a final refusal of ours.

**Fix.** A node whose own credential has expired or is revoked counts as down.

**Test.** `credentials::a_scheduler_whose_own_credential_has_expired_counts_as_down`.
