# A restore let a revoked credential back in

**How it showed.** After a restore, or a rollback of the schedulers' folders, a revoked credential and an analyst whose
share had been withdrawn could download the data again.

**Cause.** Only the log knew of either.

**Fix.** Each revocation and each withdrawn share or membership is numbered, sealed with a secret of the schedulers, and
sent to every worker, which stores it. A worker shows them when it joins. If the log has never seen one, the leader
makes it again, and lets that worker in only afterwards. The seal keeps a worker from inventing any, and the number
keeps a share that was given back from being taken again. The time before the first worker joins
has [its own page](bug-revoked-credential-just-after-a-restore.md). A backup of an earlier release lacks the secret, so nothing is made again after restoring one.

**Test.** `a_restore_gives_back_no_revoked_credential_and_no_withdrawn_share` in `end_to_end`, and the tests of
`meta/withdrawals.rs`.

**Cost.** A worker's hello grows by about 60 bytes for each withdrawal, up to 1 MB. Beyond that, the owner who has the
most loses her older half. A share that was withdrawn and given back since the backup stays withdrawn after a restore.

**Left.** Two scripts show what is still given back. We did not try to fix either.

- `known-issues/withdrawn-share-returns-with-an-old-backup`. A backup without the secret cannot tell a worker's true copy from an invented one, so
  believing the workers would let any one of them revoke every credential.
- `known-issues/oldest-of-many-withdrawals-is-forgotten`. A fix could replace the forgotten half by one record that withdraws all of that owner's
  shares, which needs a new kind of record. It would not do for revocations.
