# A wrong guess was taken for bad input

**How it showed.** On ba05a80d, seed 6803 of the simulator's `edge-cases` failed a job whose input was sound, because of one worker's stale mount.

**Cause.** A map guessed its first record, the leader changed, and the guess then broke the map. The new leader knew the true start by then, and assumed that the mapper had been told it.
So it held the failure against the file. The stale mount was then the second worker to complain, which fails a job.

**Fix.** Each attempt notes whether this leader told it its start. If one that was not told fails in that way, the split is mapped again from the known start, and nobody is blamed.

**Test.** `a_wrong_guess_is_not_taken_for_bad_input_once_the_true_start_is_known` in `sim`. An independent check wrote it for another way in, a paused worker that returns with its guess, and saw it
fail without the fix. So does that seed of `every_promise_holds_with_difficult_input_and_a_busy_operator`, but later changes may move such a run to another seed.

**Cost.** Input that is really bad may be mapped once more before the job fails.

**Left.** Nothing that is known.
