# A revoked operator can end the wait after a restore

**Found by** a review of the fix for rights that fail closed.

**How it showed.** She drained the absent workers, and then downloaded data.

**Cause.** An operator may drain workers during the wait, since they may be lost for good. Nothing shows then that she was revoked.

**Fix.** None yet. That step could need access to a scheduler's machine, as `--force-join` does.

**Test.** `an_operator_whose_revocation_may_be_lost_cannot_end_the_wait`, which is expected to fail.
