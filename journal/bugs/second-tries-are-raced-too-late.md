# Second tries, only holders and whole files were raced too late

**Found by.** An independent reading of the timeouts, and new seeds of the simulator's `gangs`.

**How it showed.** A job waited for two minutes or more while workers were idle. Its map hung on the input's only holder, or a second try hung too, or a slow thread had a file that cannot be split.

**Cause.** Only the first rival was timed by what its bytes should take. All other cases had the general timeout of tasks.

**Fix.** All are in `coordinator/src/job/policy/`.

- A rival that is far overdue gives way to a third worker. It still has twice as long as had passed before it began, and the first try is never given up. So a split that is merely long ends.
- A map that is overdue twice over is raced from its own worker's copy, unless that disk is known to be slow. After two minutes another thread of that same worker may race it.
- A map with over 30 s to go is raced at once by a worker that has proved twice as fast, even if the file has to move.
- A silent reduce moves more than once. Each further reducer has three times as long.

**Test.** Four in `sim/src/scenarios/dead_disks.rs`, of which three were expected failures, and `a_file_that_cannot_be_split_is_raced_in_time`. `gangs` has its 1,000 seeds again.

**Cost.** A long file may cross the switch once or twice more, for a rival that loses.

**Left.** Two seeds run as expected failures. In 800074 [the maps alone outlast the deadline](../returning-workers.md). In 1100326 a map should take 342 s, and keeps the pace of a slowdown
in which it began. A rival would have to begin before the map is even due. Only a count of the bytes that it has read could justify that, and workers report just that a task gets on.
