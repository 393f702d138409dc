# A worker that kept restarting was given its lost work again

**How it showed.** One of six workers restarted every 2 s, and a job of 14 s was unfinished after 120 s, beside five idle workers.

**Cause.** A returning worker had a clean record and no partitions, so it was the cheapest place for what it had just lost.

**Fix.** Quarantines, cuts and the results of reachability checks outlive a session. A worker that has left with work three times more than
some other is quarantined when it returns, for 5 s at first and up to 160 s. That covers maps, reduces and copies. If all workers restart
together, none is quarantined.

**Test.** `a_job_outlives_a_worker_that_keeps_restarting` in `sim`.

**Attacked.** An independent check restarted two of six workers every 1.5 s in the lab, and the leader once. A sort that took 17 s without faults
ended in 28 s with the right output. With one worker emptied and restarted every 1.5 s, it took 27 s.

**Cost.** A restart no longer ends a quarantine, so a worker with a mended disk may idle for up to 160 s.
