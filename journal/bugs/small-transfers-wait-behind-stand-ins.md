# A job's small transfers waited behind stand-ins

**Found by** a night on 240 machines that lost a rack. Its maps ended after 79 s and it committed after 151 s. All that time its status said "1 s to go".

**Cause.** Fair queuing chose by bytes, and only at the instant when both ports of a batch were free. Repair took every slot and port that the job left between two steps,
and kept it for two seconds. The estimate divided the job's bytes by the whole switch.

**Fix.** Repair and short transfers [share the slots' time](../sharing-time-with-repair.md). Once a job's end has taken longer than all of its bytes need, its estimate grows with that delay.

**Test.** `a_jobs_short_steps_do_not_each_wait_for_a_turn_of_a_copy`, `a_night_ends_soon_after_its_maps_though_a_rack_is_being_repaired`
and `the_end_of_a_job_that_is_held_up_is_not_always_a_second_away`.
