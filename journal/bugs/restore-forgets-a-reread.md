# A restore forgot a check with `--reuse none`

**How it showed.** It was left over from [a bug that an independent tester of the core found](reread-spares-runs-of-a-lost-history.md). A file changes unnoticed,
and a check retires the bases and pileups that were made of it. The schedulers then go back to before the check, and the next job uses those again.

**Cause.** Only the log records a check.

**Fix.** A rollback cannot be told from a restart. So after every cold start, the leader commits an operator's `Change::Reread` of every file before it serves. Its number
follows the gap, so it also retires the pileups that the lost history made. A leader that dies in between leaves it to the next. It is an entry of its own, so old logs replay as before.
Nothing is deleted, and an output that is no longer a base is fetched as ever.

**Tests.** Those that begin with `a_reread_outlasts` in `meta/rereads.rs`, and `bases::a_restore_retires_every_base_and_pileup_since_it_may_have_forgotten_a_check`.
Nobody else has attacked this fix.

**Attack.** An independent tester compared 835 outputs with one machine's, through cold starts, elections, rollbacks, restores and an upgrade. All were equal, and elections kept the bases.
A restart of the schedulers in turn with no pause at all counts as a cold start, so the guide now says to wait. A job that spans a cold start cannot be a base either.

**Cost.** The first night after most schedulers have been down at once reads every file, even if no check was ever made. That includes every restart of a cluster with
one scheduler. `sluice plan` may still count the retired pileups. No format has changed.

Workers could remember checks as they do withdrawals, so that only a real loss would cost that night. That needs a new message, and would miss a check whose
workers are all away, so it was not built.
