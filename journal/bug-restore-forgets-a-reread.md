# A restore forgot a check with `--reuse none`

**How it showed.** It was left over from [a bug that an independent tester of the core found](bug-reread-spares-runs-of-a-lost-history.md). A file changes unnoticed,
and a check retires the bases and pileups that were made of it. The schedulers then go back to before the check, and the next job uses those again.

**Cause.** Only the log records a check.

**Fix.** After a restore, the leader commits an operator's `Change::Reread` of every file before it serves. That follows the cold start, so it also retires the pileups
that the lost history made after the backup. A leader that dies in between leaves it to the next. It is an entry of its own, so old logs replay as before.
Nothing is deleted, and an output that is no longer a base is fetched as ever.

**Tests.** Those that begin with `a_reread_outlasts` in `meta/rereads.rs`, and `bases::a_restore_retires_every_base_and_pileup_since_it_may_have_forgotten_a_check`.
Nobody else has attacked this fix.

**Cost.** The first night after a restore reads every file, and `sluice plan` may still count the retired pileups. From then on every file counts as checked, so its pileups
may be made anew after later cold starts. No format has changed.

**What is left.** A rollback of the schedulers' disks cannot be told from a restart, and still forgets a check. `a_reread_outlasts_a_rollback_to_before_it` is expected to fail.
