# The simulator missed faults that are mixed or that last

**How it showed.** At e0185c3 all randomized runs passed, though real jobs failed or never ended under faults. A review made a rough patch that mixed the simulator's
variations and let one fault last for good, and found seeds that stuck. Where all workers reached only one, a partition went round the others for 3,000 s. A part whose holder reached
only a worker on its own machine was never made again. With one worker that sent heartbeats and finished nothing, 71 of 300 runs were not done in 3,000 s.

**Cause.** The random faults lasted 8 s at most, and had all ended before jobs were required to end. So code that merely waited a fault out passed. And most
variations ran alone.

**Fix.** The patch became three variations in `sim/src/randomized.rs`, the first two in 59e51ac6 and the third in 6c10f6f4.

| variation | what it adds |
|---|---|
| `mixed` | Bases, first nights or edits, together with stages, divisions, kept runs and deliveries, each by chance. |
| `lasting-cuts` | The same, with 15%, half or all of the pairs of workers cut for good. One worker reaches all. Every job must end, and nothing may be left over. |
| `hung-worker` | The same as `mixed`, with one worker whose tasks hang until it is restarted a minute later. Another may lack its storage for a minute. |

The engine's bugs have their own pages: [learning the cuts](partial-partition-stalls-a-job.md), [going round them](partial-partition-waits-for-ever.md),
[reading across one](remote-read-across-a-cut-for-ever.md), and [a worker that finishes nothing](disk-dies-under-a-flush.md). `lasting-cuts` found a fault in the first form of each of the
first two fixes, and `mixed` later found [a surplus copy that stayed](surplus-copies-stayed.md).

**Test.** `every_promise_holds_when_the_variations_are_mixed`, `every_job_ends_though_some_workers_never_reach_each_other` and
`every_promise_holds_when_a_worker_hangs_for_a_minute`, with 10,000 seeds each.

**Attacked.** An independent check ran each of the three on the 3,000 seeds from 5,200,000. One of those 9,000 runs failed: seed 5201322 of `lasting-cuts`
showed [a job that stood still for minutes](silent-worker-avoided-beside-a-stale-mount.md). It passes with that fix.

**Cost.** The tests have 30,000 more runs.

**Left.** The patch could also keep a disk full for good, let a worker hang for good, and use up to 15 workers. These variations do not. They draw their
random numbers in another order than the patch did, so its seeds name other runs here.
