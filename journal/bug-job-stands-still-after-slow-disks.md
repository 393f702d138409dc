# A job can stand still for minutes after disks have stalled

**How it showed.** `a_short_torture_breaks_no_promise_while_disks_stall_and_links_crawl` failed once in three full runs of the tests, on a machine with a load
of over 100. Two minutes after the last fault, one job was still running and gave no reason. No answer was wrong, and the run kept no logs.

Eight more runs of `sluice-lab torture --slowness`, with the same seed and side by side, all passed. But in one of them a `stream` job of 1 MB stood at 90% for
most of 111 s, saying "1 s to go", and then committed. One of its commands was running all that time, on a worker whose disk had been taken for sick.
Its executor was waiting for the command, and no other worker was running that split.
Fourteen further runs passed too. In those, three commands that had run for over 25 s were looked at. Each was waiting for input, while its executor slept, as it does in a read that the lab slows down.

**Cause.** It is not proved. Likely a read that begins while the lab slows a disk to 3 kB/s keeps that pace to its end, even after the fault. A worker that does not hold
a split's input races it [only after two minutes](bug-hung-reduce-is-waited-for.md), which is as long as the test waits. It is not known whether the failed run had that cause.

**Fix.** None was tried. The test is unchanged, and can fail again.

**Test.** That one, in some runs. There is none that is expected to fail.
