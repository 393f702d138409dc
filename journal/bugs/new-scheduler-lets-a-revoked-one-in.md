# A scheduler with an empty folder lets a revoked scheduler in

**How it showed.** An independent tester of the operator's tools found it. One of three schedulers was revoked, and was run on by its holder. Another was then replaced.
In 7 of 20 runs the new one won the election, and sent the revoked one entries that were newer than its revocation.

**Cause.** A scheduler learns of revocations from the entries that it has applied. One with an empty folder asks its peers, copies a log and begins to vote before that.

**Fix.** None was tried. Taking the revocations from the copied log would narrow this, but the revoked one can be the peer that is copied from. That changes how schedulers catch up,
and it was found too late to be tested well.

**Test.** `known-issues/new-scheduler-lets-a-revoked-one-in` is expected to fail.

**Since then.** What was left is fixed, and its script has become a test: [most schedulers must admit a new one](../admitting-a-scheduler.md).
