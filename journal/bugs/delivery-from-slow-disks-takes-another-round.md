# A delivery from slow disks took another round

**Found by** CI, in the case `uncached-100` of `checker.slow_disks`. Its limit was at first loosened from 4.5 rounds to 5.5. That was wrong, and is undone.

**How it showed.** The delivery took 78 to 80 s on df2fab9d, and 138 to 150 s on f31065c7. Every answer was right.

**Cause.** Third copies [no longer wait for an idle cluster](copies-waited-for-an-idle-cluster.md), so each disk read its part for the copy and for the delivery at once. Half-made copies lay on the workers
while the parts were half delivered. The copies' share of the slots is no help, since the disks and not the slots were the limit. [The second read-back](damage-inside-a-part-is-published.md) was suspected too. It is unchanged, and costs no round.

**Fix.** If a holder of a new output reads at under a third of its port's rate, that output's third copies wait while its delivery goes on. They wait for nothing else, for no delivery that begins over five seconds
after the commit, and for two minutes at most. A part that loses a copy does not wait.

**Test.** `checker.slow_disks` with its old limits, and `copies_wait_neither_for_endless_deliveries_nor_for_a_late_one`. Each figure is the range of five runs on a busy machine.

| Case | Delivered before the fix | After it | Limit |
|---|---|---|---|
| `uncached-150` | 201 to 205 s | 157 to 159 s | 175 s, or 225 s if a worker has three parts |
| `uncached-100` | 301 to 383 s | 235 to 237 s | 262 s, or 337 s |

**Cost.** On such disks an output may stay at two copies for up to two minutes longer. A new leader does not know of the wait, and makes the copies at once.
