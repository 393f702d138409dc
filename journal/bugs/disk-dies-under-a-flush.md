# A disk that died under a flush was waited for

**How it showed.** A review found three waits by reading, and the simulator then showed each. A disk died after it had offered its kept
runs, and the job stood still until the flush timed out. A job's only split hung, and was raced very late. And a job gave up its base
though one holder was sound.

**Cause.** A flush and a stage's map can run only where their input lies, so nothing raced them, and their timeout is at least 120 s. While
a job had no finished map, a straggler was raced only after forty times its expected time. And a partition that had left a reducer on a
mere suspicion counted as having failed there, so one real failure was taken for the second.

**Fix.** If a job waits for nothing but flushes and stage maps, and hears nothing of them for 10 s and the time that their worker's input
takes to map, it shuns that worker as under a partition. It does so only if other workers have that input, and three times at most, with
twice the patience each time. Other jobs are not affected. A first straggler is raced after 10 s and four times its expected time. A suspicion
is no longer counted as a failure.

**Test.** The three tests of `scenarios::dead_disks` in `sim`. Its new variation `hung-worker` mixes a minute of such a hang with the other faults.

**Cost.** A worker first reports progress after 20 to 40 s. So a sound flush that outlasts all other work by over 10 s, and takes longer than its
maps did, can have its input mapped again.

An independent attempt to break this found that [the only worker with the mount could be shunned](only-reader-avoided.md), and fixed
[the wait for a reduce that hangs](hung-reduce-is-waited-for.md).
