# `run --adopt` waited for its own adoption after a restore

**How it showed.** An independent test of the fixes for restores found it. Where a lost withdrawal awaited the data set, the command ended with status 3, "still being adopted", however often it was repeated.

**Cause.** The job waited for hashes, but the adoption begins only together with the job.

**Fix.** It is refused at once, with the advice to run `data adopt` first. Beginning the adoption alone would leave a data set behind a refused command.

**Test.** `restores::a_run_that_would_adopt_what_a_lost_withdrawal_awaits_says_how_to_go_on`.
