# A worker that only the leader can reach

**The problem.** [On separate machines](separate-machines.md) one held up every job for 16 s, and again whenever its rest was
over. The jobs' own transfers were the test: nine had to fail in turn, each holding a good worker's port for 1.5 s.

**The choice.** The first broken transfer starts a checkup of both ends (`schedule/src/checkups.rs`). Each calls three others
and is called by them, all at once, by transfers that are staged and never granted, so workers needed no change. One that fails
is set aside, and checked until it passes. No job is used to try it again.

In the simulator, with 8 workers, the worst of 50 seeds, a job and an upload together lost:

| | when the cut came | in any of the next 20 rounds |
|---|---|---|
| before | 26.9 s | 20.7 s |
| after | 2.5 s | 0.8 s |

**What failed.** At first the three were drawn afresh each time. Where all workers reached only one hub, they were then set
aside and taken back by turns, and 8 of 20 jobs were unfinished after half an hour; before, all had ended. Now a worker's last
good witness is always asked again, and all end. Such networks are still left to the old rule for pairs, and are no faster:
the median job took 65 s with the hub, against 34 s before.
