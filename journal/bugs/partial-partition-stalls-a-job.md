# A partial partition took time that grew with the square of the workers

**How it showed.** With 32 workers that all reached only one, a sort of 3 s had reduced nothing after 500 s. Its status said "1 s to go".

**Cause.** Only the job's own transfers found cuts, one pair at a time, at three tries each, and each cut was forgotten after 60 s.

**Fix.** A broken transfer has its link tried by an empty call (`cluster/links.rs`). Any change has both ends call all other workers and be
called by them, 32 calls at a time on each. A cut lasts, also through a restart, until a call succeeds, and no segment is sent over it.
Partitions go only to workers that all mappers reach.

**What failed.** At first a worker's reachability check never asked those that it was cut off from. One that seemed to reach nobody then
kept its old cuts for ever. The simulator's new variation `lasting-cuts` found that.

**Test.** `a_job_ends_if_all_of_many_workers_reach_only_one` and `every_job_ends_though_some_workers_never_reach_each_other` in `sim`.

**Attacked.** An independent check dropped the packets of one direction between every two of 11 workers, so that only a twelfth reached all, and
restarted the leader under a sort. That sort took 4 s without faults. It gave the right output 16 s after the restart.

**Cost.** A partition that touches every worker costs one empty call for each ordered pair, and then one for each worker every 2 s. Each new
leader learns the cuts again. Links that let a call through and no data are still learnt by the old rule.
