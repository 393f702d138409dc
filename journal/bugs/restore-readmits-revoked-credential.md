# A restore let a revoked credential back in

**How it showed.** After a restore, or a rollback of the schedulers' folders, a revoked credential and an analyst whose
share had been withdrawn could download the data again.

**Cause.** Only the log knew of either.

**Fix.** Each revocation and each withdrawn share or membership is numbered, sealed with a secret of the schedulers, and
sent to every worker, which stores it. A worker shows them when it joins. If the log has never seen one, the leader
makes it again, and lets that worker in only afterwards. The seal keeps a worker from inventing any, and the number
keeps a share that was given back from being taken again. The time before the first worker joins
has [its own page](revoked-credential-just-after-a-restore.md).

**Test.** `a_restore_gives_back_no_revoked_credential_and_no_withdrawn_share` in `end_to_end`, and the tests of
`meta/withdrawals.rs`.

**Cost.** A worker's hello grows by about 60 bytes for each withdrawal, up to 1 MB. A share that was withdrawn and given back since the backup stays withdrawn after a restore.

## A backup of an earlier release

**How it showed.** Such a backup lacks the secret, so no seal could be checked, and a withdrawn share came back.

**Fix.** If the secret is made while the rights are in doubt, the workers are believed without a seal until that doubt ends. A right that is wrongly taken away can be
given again, and a secret that is wrongly shown cannot be taken back.

**Test.** `without_a_secret_in_the_backup_the_workers_are_believed_until_they_have_been_heard`.

**Cost.** In those seconds a worker that lies can withdraw any share, and revoke any credential whose serial it knows. That is also so at the first start after an upgrade,
which cannot be told from a rollback to the old release's disks.

## More than 1 MB of withdrawals

**How it showed.** The owner who had the most lost her older half, and a restore gave those rights back.

**Fix.** The last of that half now stays, and stands for the others. If the log has never seen it, all of that owner's shares are withdrawn. Revocations no longer count
towards the 1 MB, and are all kept.

**Test.** `no_right_returns_however_many_have_been_withdrawn_since`.

**Cost.** Such an owner must share again. A worker that lies can turn one lost withdrawal of hers into all. With the 100,000 revocations that are allowed, a hello grows by about 7 MB.
The 1 MB must hold two records for each owner and epoch, so thousands of owners who all withdraw shares would still push some out.

An independent review read both of these fixes, restored a backup of version 4 on real schedulers, and found no fault. It did not try a worker that lies.

**Since then.** This has been redesigned: [a right is checked at every use](../rights-at-every-use.md).
