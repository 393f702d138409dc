# A withdrawal waits for an output that no worker has

**How it showed.** An independent test of restores found it. The backup had an output that was removed since. `data withdraw` and `data ls --samples` then printed nothing for minutes.

**Cause.** They asked every output for its samples, and a look-up waits for the holders.

**Fix.** The leader says which outputs have no copy on a worker that is up, and those are not asked. `--outputs` removes one that is known to have a file of hers, and fails for one that only may hold her.

**Test.** `a_withdrawal_does_not_wait_for_an_output_that_no_worker_has`.

**Cost.** The leader counts the copies of the caller's outputs for each such command, as it does for `data ls`.
