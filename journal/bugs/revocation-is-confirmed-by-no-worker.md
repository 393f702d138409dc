# A revocation is confirmed by no worker

**How it showed.** In an independent review of rights, all workers were drained and off. A revocation had status 0, and a restore undid it for good.

**Cause.** Drained workers did not count, and no worker was then needed.

**Fix.** If all workers are drained, they all count, both for a confirmation and after a cold start.

**Test.** `no_withdrawal_is_confirmed_while_all_workers_are_drained_and_down` and `workers_that_were_all_drained_are_waited_for_until_they_are_drained_again`.

**Cost.** Such a cluster confirms nothing until most workers are up, or one that is up is undrained. After a cold start, those that are lost must be drained once more.
