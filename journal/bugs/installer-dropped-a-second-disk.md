# The installer dropped a worker's second disk

**Found by** an independent test of the operator's tools.

**How it showed.** Workers had been given a second disk in their own settings. The installer was run to renew credentials, and after the next restart an upload had no copies.

**Cause.** Its check passed if any one of the old folders was among the new.

**Fix.** All of them must be, also if the list spans lines.

**Test.** `deploy/systemd/test-installer.sh`.
