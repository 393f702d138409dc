# A job waited for its base's last holder, which hung

**How it showed.** One holder of a part of the base had a dead disk, and the other died. The job gave its base up only after 160 s, and in the simulator
it ended after about 265 s.

**Cause.** A silent reduce on a base moved only to the part's other holder. Without one, it had to time out twice.

**Fix.** If only a worker without the part could take over, the job gives up its base after 50 s without progress, which is when any other reduce is tried
elsewhere. If the worker already seems hung or its disk has stalled, 5 s and the time that a crawling disk would need are enough. The simulated jobs now end after 50 to 85 s.

**Test.** `a_base_is_soon_given_up_if_one_holder_hangs_and_the_other_dies` in `sim`.

**Checked.** An independent check saw `a_base_is_given_up_if_both_holders_hang` fail without its fix.

**Cost.** A last holder that is only busy for that long costs the job its base.

**An independent check** had both holders hang and stay up. The simulated job ended only after 350 to 370 s, since each had to time out. The base is now given up after 100 s
of silence if every other holder is sick, has stalled or seems hung. That still leaves time to mend one. All partitions then leave the workers that seem hung, and the jobs end after 85 to 110 s. The test is `a_base_is_given_up_if_both_holders_hang`.

**Left.** A holder that has since finished another of the job's tasks no longer seems hung, and is tried again before the base is given up.
