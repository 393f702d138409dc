# A split was raced only once

**How it showed.** The first and the second executor of a split were stopped, and the job ran for ever beside three idle workers.

**Cause.** Only an attempt without a rival was raced, and maps have no timeout.

**Fix.** A rival is replaced, on a worker that has not tried yet, after 120 s or twice as long as the first attempt had run when it began.
That also holds for one that is still fetching. The first attempt is kept, so a split that is merely long still ends. A worker whose map
hung is quarantined, and is the last to be given a partition until it ends a task. An independent check found that
this still hung with only two workers. If there is no third, the rival is now begun afresh where it was.

**Test.** `a_split_is_raced_again_if_its_rivals_hang_too` and
`a_split_is_raced_again_though_both_of_the_only_two_workers_have_a_hung_try` in `sim`.

**Attacked.** An independent check stopped the first two executors of a split and then changed the leader. The job committed the right output 16 s
after the second stop. With the first two executors of a reduce stopped instead, on four workers, it did so after 305 s.

**Cost.** None without faults, except that the rival of a very long split may be begun again a few times.
