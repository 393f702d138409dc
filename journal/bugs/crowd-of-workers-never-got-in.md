# A crowd of workers never got in

**Found by.** An independent test of `simulate thousand-16 --charged`, in which some seeds did not end.

**How it showed.** Over half of the simulator's time went into joins. A real scheduler whose joins were slowed to 0.3 s had not welcomed
70 workers after 120 s.

**Cause.** The leader handled all hellos that had come, and only then sent the welcomes. A worker waits 6 s for its welcome, and
3 s for a heartbeat. So all had hung up by then, and called again.

**Fix.** Hellos wait in a lobby (`coordinator/src/lobby.rs`). After 150 ms of joins the leader turns to its other work for 50 ms. It hangs up on
a worker that has waited for 3 s, at no cost. While hellos wait it counts itself as behind, so jobs wait for those workers. The 70 are now
in within 27 s.

**Test.** `a_crowd_gets_in_though_its_joins_take_longer_than_a_worker_waits`.

**Cost.** A crowd's joins take up to a third longer.

**Still open.** On a busy host and at optimization level 1, seeds 3 and 3155428 end, but seed 1 had not after seven minutes. One profile of 4 s showed no joins
any more, but only a job's ticks, which edited the waiting transfers and asked for segments again. The simulator lacks the heartbeats that
a real scheduler sends during a long step, so it may overstate this. That was not tried on real processes, and it is not known whether the night would end.
With the optimized build of 8e14cd8e, on a very busy host, seed 1 had not ended after 40 minutes.
