# A job stood still for minutes after disks had stalled

**How it showed.** `a_short_torture_breaks_no_promise_while_disks_stall_and_links_crawl` failed in about one of 25 runs. Two minutes after the last fault, one job was
still running and gave no reason. In another run a `stream` job of 1 MB stood at 90% for 111 s, saying "1 s to go". Its executor slept in a read that the lab had slowed,
and no other worker was running that split.

**Cause.** There were two, and it took both to fail the test.

- A map that was stuck was raced at once only by an idle worker that held its split, and only under a strategy that races stragglers. Otherwise it was raced after two minutes,
  which is as long as the test waits. Half of the test's jobs have fixed shares, which race no stragglers. The shipped strategy waited too, if the other holders were draining or busy.
- A read that began while the lab slowed a disk kept that pace to its end, although the fault was over.

A scene with real processes shows both. Two of four workers hold the input of a `stream` job, and one of their disks reads 1 kB/s for the job's first 6 s. With equal shares the job said
"1 s to go" and took 66 s, which is what one read of 64 kB needs. With the shipped strategy it took 1 s, but 67 s if the other holder was draining.
The run that failed kept no logs, so it is inferred that it had these causes.

**Fix.** A map is far overdue when it has run for 10 s more than four times its expected time. It is then raced under every strategy. If no holder is idle, another worker
races it, provided that a sound disk other than the straggler's can send the input, and that disk is asked first. A worker's measured speed excuses a delay only down to a quarter
of the average, since each lost race lowers it.

The lab was changed too, so that a read sped up when its fault ended. An independent check found that the torture test was less strict for it, and that change was undone.
With the long stalls, the fixed engine passed nine runs of nine, which is too few to rule out a failure in one of 25.

**Test.** `a_map_that_hangs_is_soon_raced_under_every_strategy` and `a_map_that_hangs_is_soon_raced_though_its_other_holder_can_only_send` in `sim`.
The torture test is unchanged.

**Attack.** An independent tester raced maps with draining, stale and missing copies and killed nodes, and every answer was right. But a rival on a crawling link keeps an idle holder
from racing, so that one job took 95 s in place of 23 s. That takes two faults, and the old bug took one, so the fix is kept.
It was [fixed later](../returning-workers.md#the-other-waits).

**Cost.** A sound split that takes far longer than its size suggests may cross the switch and be mapped twice after 10 s, where that took two minutes. Five simulated nights
of the lab's size gave the same figures as before, with the shipped strategy and with equal shares.

**Left.** A map still waits two minutes if only its own worker can send its input, or if its rival hangs too. Both have [expected failures](../../crates/sim/src/scenarios/dead_disks.rs).
A disk that stays slow is still given splits that no other holder can map, and each costs 10 s. So with the other holder draining and the disk never mended, the job above took 130 s.
Before the fix it had mapped 16% after six minutes.
