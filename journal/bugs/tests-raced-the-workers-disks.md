# Tests raced the workers' disks

**Found by** CI, and then by running the end-to-end suite with random delays of up to 0.15, 0.5 and 1 s before each rename, unlink and sync of a worker.

| Test | Cause | Change |
|---|---|---|
| `a_dropped_file_stays_in_the_trash_when_somebody_of_its_batch_withdraws` | It looked into the trash as soon as the leader had let the batch go. The workers move it later. The delays repeated this. | It waits for them, and compares blobs' ids in place of counts of files. `a_dropped_lane_is_erased_though_a_later_sheet_has_renamed_her` now waits too. |
| `a_part_that_is_interrupted_with_its_worker_and_its_leader_goes_with_the_output` | With the delays its bug did not always show, so the expected failure passed. Why was not traced. | It asserts the promise in up to twelve scenes. |
| `a_base_of_anothers_files_does_not_serve_ones_own_that_claim_the_same_hashes` | On a busy machine the cohort store filled between two jobs, so the second needed no base. | The store has no room, as in the other tests of bases. |
| `an_adoption_finds_out_that_the_uploaded_file_which_it_would_leave_is_lost` | Once the adoption succeeded. The logs suggest that the first copy was mended before the test had deleted the second. | The workers are paused while it deletes them. |
| `a_submission_is_repeated_whether_or_not_its_files_are_hashed_this_time` | Once, on a busy machine, a worker that it had killed still held its folder 3 s later. | The script waits until the folder is free. |
| `a_short_torture_breaks_no_promise` | Once, on a busy machine, the queue was never full, so a mark was missed. That takes five of six analysts at once, and was left to chance. | The faults go on until two jobs have been refused, for up to 30 more rounds. |

The first two passed 24 runs with and without the delays afterwards. The last two were never repeated, so their causes are from reading.
