# Finding the leader

**The problem.** A paused scheduler takes calls and says nothing. So does a busy leader that is confirming its quorum
for a thousand callers. A short timeout would hang up on the second and add to its load; a long one would make every
node wait for the first.

**The choice.** No timeout decides. The likeliest leader has a head start of 100 ms; then all are asked, the slow call
stays open, those that answered are asked again every 400 ms, and the first welcome wins. Two things follow from having
several calls open. They all carry one `Hello`, so that a worker knows which inventory the leader has. And they are told
apart by resolved address, because a leader that is called twice by one worker drops one of the sessions.

**Measured** with the example `sessions` in `wire` (last in `ddf294e`): one run on loopback, on a busy machine (load 12),
with all nodes on one thread and a stand-in for the leader on another.

| | plain | TLS |
|---|---|---|
| reaching the leader past a paused scheduler | 102 ms | 103 ms |
| opening 1,000 sessions at once | 130 ms | 360 ms |
| 1,000 idle sessions, at the nodes | 0.026 cores | 0.028 cores |
| a message and its answer | 81 µs | 75 µs |

A node notices that its leader is paused only after the session's 3 s of silence. That, and not the search, sets the time
of such a failover: when the leader of a real cluster on one machine was stopped with `SIGSTOP`, its four workers
were with the new one after 2.9 to 3.2 s (one run, TLS).
