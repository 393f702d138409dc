# A right that was withdrawn after a restore from version 4 returns with a later restore

**How it showed.** An independent tester of the operator's tools found it. A cluster was backed up under version 4, upgraded, and backed up again. The first backup
was restored, and a credential revoked. After a restore of the second, that credential was served.

**Cause.** Each history that begins with a state of version 4 draws its own secret for the seals of withdrawals. The second backup has another, so it rejects what the workers show.

**Fix.** None was built. Believing the workers after every restore would mend this, but would let one lying worker revoke anybody at each restore, which is likelier to matter.

**Test.** `a_withdrawal_under_another_secret_is_made_again_after_a_restore` is expected to fail.
