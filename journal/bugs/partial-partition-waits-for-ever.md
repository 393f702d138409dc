# A job waited for ever if no worker reached all the others

**How it showed.** With 3 of 15 pairs of workers cut, a job of 3 s over shared input never ended, and said nothing. In the simulator, a
part whose holder reached only a worker on its own machine was never made again.

**Cause.** A partition moved only to a worker that all of its mappers reached. Nothing chose the mappers.

**Fix.** Each job has a crew (`job/crew.rs`): one worker and all that reach it, chosen so that they can get all of the input and have the
machines for the output. The others get no tasks, and what they made is made again. A part that cannot be copied from where it lies is made
again elsewhere. If no crew will do, the status says "waiting for the network", and names a cut.

**What failed.** At first a small job's broadcast could still wait for ever, because the one worker that reached both ends had no task of
the job, and so was not asked to pass it on. The simulator's variation `lasting-cuts` found that in 6 of 10,000 seeds.

**Test.** In `sim`, `a_job_over_shared_input_ends_though_no_worker_reaches_all`, `a_job_moves_to_the_side_that_has_its_input`,
`a_job_with_input_on_both_sides_says_so_and_ends_soon_after_they_meet_again` and `a_part_is_made_again_if_its_holder_reaches_no_other_machine`.
An older test demanded that some jobs over shared input wait for two halves to meet again. It now demands that none does, and the third of
these tests covers the wait.

**Attacked.** An independent check had each of 12 workers drop what it sent to two others, so that none reached all and every cut went one way. A sort
of shared input that took 4 s without faults gave the right output in 10 s.

**Cost.** A partition of a few seconds can now cost the map output of one side, where the job used to wait.
