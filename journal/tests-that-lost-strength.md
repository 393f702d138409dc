# Tests that lost strength

An independent review listed changes since 43c42085 that made tests less strict, and found that over 60 test names had gone. This page is
a second independent review, by a model that made none of the changes. Its verdicts describe d312dcde, and **come from reading alone.**
The eleven tests that it found weaker or untested have since been [brought back and run](#tests-that-are-back). [What was done](#what-was-done) about the remedies in the next table follows it.

## The changes

| Change | Was strength lost? | What restores it |
|---|---|---|
| The mutation `fencing-at-the-ends` is left to the suite of fencing (29b7d18e). | **Yes.** One test of a sender notices it, and any failure of that test counts. Nothing shows that the torture test would see an end that ignores its lease. Its pauses for this last 4 to 9 s. The leader holds a silent sender's slot for 15 s after the lease (`SILENT_SENDER_HOLD`), and up to 120 s for a worker that has reported a queue (`WORKER_QUEUE_HOLD`). | Pause both ends of a long transfer until the slot has gone to another, with a limit above the lease and the longer hold. Keep the other slots full when they wake, and count the blow as a hit only then. Have the script demand the torture test's violation again. |
| `gangs` runs 300 seeds in place of 1,000 (cf2596ed). | **Yes.** The commit gives no reason. It also gave a quarter of the runs to `add_losses`, so that those of `add_recomputation` alone fell from about 500 to 75. The failing seeds are replayed only by hand. | 1,000 seeds. Run 1100326, 1100330 and 800074 as expected failures that name the missed deadline, each by itself, until they pass. The last is [thought impossible](returning-workers.md). |
| The simulator's operator lowers the roster's size after 120 s (7347329a). | **A little.** The wait is now intended, so someone must end it. But the operator acts in every run with a drain and `expect_workers`, whether or not an adoption waits. Any other wait that wrongly depends on the size ends too, well within the deadline. | Lower it only while an adoption of a whole folder waits for a replacement. Note a mark, and demand that some seed reaches it. |
| The simulator shares `/` with everyone (bfe3d6e7). | **The check cannot fail.** No assertion was removed, but no run ever lacks or loses the right: the simulator has no `Unshare`. `nobody_reads_an_unshared_folder_through_a_data_set_that_was_adopted_from_it` tests the refusal, without faults. | Share folders by user. In some runs withdraw one among the faults, and have an analyst who never had it. Assert that no job that is submitted without the right commits, and that none with it is refused. Demand a mark for the refusal, and add a mutation that removes the leader's check. |
| The check of labels takes all of a file's splits in a map output (024e3b74). | **A little.** The old check was wrong, and the new one still demands equality. But it now follows the leader's own rule. The label `phantom` of an unused split that guessed wrong would be expected, if a used split of that file shared its map output. Whether a run can get there was not established. | Assert that no part has the label `phantom`. Better, work the expected labels out from the input. |
| A reused run gets the present job's keys (e5f1e7bc). | **Yes.** The change is right for two equal files, but applies to every run. `start_offer` gives it the file number, content, label and keys of whatever file it is offered for, so a run of the wrong file looks right. The model's own filter of changed versions is older, and was there at 43c42085. | Store in `KeptContent` the model's identity of the bytes that were mapped, apart from the product's `FileKey`. Assert that it is that of the present file before renumbering. Add a mutation that leaves the stamp or the hash out of the key. |
| A suspended transfer stops counting after 50 ms (89f59c76). | **No.** A real sender resets its connection and says `Stopped` once its queue is empty. Slowed ports still count in full, and the early release is now exercised. A release that is under 50 ms too early is still seen. | Nothing. A random delay would try more orders than the fixed one. |
| The judge excuses a failed `put` of bad input (3d3e16db). | **No longer.** 465c7ea1 removed the excuse. A truncated upload must exit with 1, and name the file and the cause. | Nothing. |
| The scripted worker's clock [ignores stalls](ci-in-a-quarter-of-an-hour.md). | **Yes.** It cannot tell a stall of the host from a worker that blocks the thread of its session. The old check was incidental, and failed sound code on a busy machine. | Keep the clock. Add a test that holds a read, a sync and an unlink until it lets them go, and demands a heartbeat during each. The leader's side needs its own thread. |
| The test of slow syncs did not show that its fault had hit (4b34b157). | **No longer.** Since b7a08258 an upload meets the disk, and `nodes` must name it. | Nothing. |
| A wait of 100 s became 10 s in `copies.rs` (b9b9372d). | **No.** The two lines belong to different tests. The 10 s come before an assertion that `Recover` *was* sent, where shorter is stricter. The wait before "nothing was deleted" is still 100 s. | Nothing. |
| `input-timeout` of 20 s became 5 s in `adoption.rs` (3115d8ae). | **No.** The job once had to succeed within it. Now it must fail when it runs out, name the missing replacement, and publish nothing. | Nothing. |

## What was done

A mutation is a patch in `scripts/mutations/`. The counts are of 300 seeds of one variation. Those of `steady-load` were taken before its bounds got their present form. These were written by a model that had made none of the changes above.

| Check | Now | Shown by |
|---|---|---|
| Fencing at the ends | `torture --long-pauses` pauses both ends for 18 s, and then until others fill every slot. Only then does the blow count. | `fencing-at-the-ends`: a peak of 4 in 3 slots in three of four runs of six pauses, so a run now has 16. The sound build had a peak of 3. |
| Rights to adopted files | The variation `rights` shares folders by user, and withdraws or withholds them. A job may commit after an `unshare` only if it had made all its parts when that was confirmed. Without that allowance one seed of 200 failed, whose commit was already on its way into the log. | `adoption-is-a-right`: 218 |
| Stale kept runs | A kept run has the model's own identity of its bytes, which must be the present file's. | `key-without-a-stamp`: 263 |
| Copies under load | The variation `steady-load` loses one or two disks three times, under endless nights, full threads or a full switch. The next second copy must come within 90 s, and the next third within 900 s. A bound on the whole repair was tried first, and failed sound runs whose nights had piled up outputs. | `repair-waits-for-jobs`: 254 |
| A store's third copy | It is demanded like any other, which found [a bug](bugs/store-stays-at-two-copies-behind-a-cut.md). | That bug: 13 of 2,000 |
| No unlinking without a removal | A batch or an expired version goes for good only with a member whose file and versions users have all removed. `expiring-cohort` lets versions expire. | `merge-unlinks`: 292 |
| Protection never falls | A night's old batches have two copies at its commit, and a rewritten batch has three if the old one had. The leader leaves no promised blob one copy. | `night-on-one-copy`: 39, `merge-on-two-copies`: 87. The last rule has no mutation. |
| The roster's size | It is lowered only while a lazy adoption is under way, and some seed must get there. | none |
| Labels | No committed part has the label `phantom`. | none |
| A worker that blocks its session | `workers_send_heartbeats_while_a_sync_a_read_or_an_unlink_is_held` runs real processes. | It failed once the session deleted blobs itself. That is no patch. |

The simulator still has no withdrawals, and no restore of a cohort store. Its stand-ins are repaired under load only in a directed scenario. [The years](../checker/README.md#years) have all three.

The judges of `checker/` were read against the list of promises. Each of these has a forged record.

| It allowed | Now |
|---|---|
| A read that failed, if a later one succeeded. | Every status 1 counts. |
| Any failed download of a data set that is ever edited. | Only one that overlaps an edit. |
| Copies that never came back in the nights, which went on after three minutes. | Each wait is recorded and judged. |
| A refusal of any indel, if it had the right words. | The reference must show a repeat that leaves the job's region. |
| A night that skips any changes whose `--since` went back behind others. | Those must undo something, or have a sheet, a recount, a withdrawal or a removed output between them. |
| Changes that add up to the right names, but the wrong reads. | Each sample's lanes are applied and compared, also after an older `--since` with other options. |
| `--outputs` that removes an output without her. | It is a violation. |

Three allowances are new. A sample whose file was replaced and then put back may be listed as changed. An indel may be refused if samtools shows it elsewhere in its repeat. And [an interrupted part](bugs/interrupted-part-stays-in-the-trash.md) may stay in the trash, which is a known issue.

## Tests that are back

The numbers are rows of the table below. A test has its old name unless another is given.

| Rows | What is asserted | Outcome |
|---|---|---|
| 19 | Neither a later leader nor a cold start deletes one of two blobs with one id. One may go to the trash, which did not exist at 43c42085, and the clone's log asks for it there. | Passes. |
| 20, 21 | No order to delete reaches the holder of a clone's blob without the hash of the blob that was removed. | **Expected failures,** with a cold start and without. |
| 30, 31, 32 | All the old reports and quotations of a lack of room, with `--lenient-shell` and without. They are in `stream_refusals.rs`. | Pass. |
| 42 | A `chmod` of an only copy before it is hashed costs only time. | **Expected failure.** The promise [was withdrawn](file-versions.md), because nothing tells a touch from a write. It costs a job, and no answer is wrong. |
| 44, 45 | `input_that_a_mount_shows_with_other_times_or_bytes_outlasts_a_second_overwrite` | **Expected failure,** for both mounts. |
| 48 | `a_mapping_whose_descriptor_is_closed_is_found_with_a_lease_and_without` | Passes. |
| 55 | The guard's own words, "would have filled the disk". | Passes. |

### What it would take to keep a clone's blob (20, 21)

The log keeps ranges of removed ids, and no hashes. So `Replicas::forget` gives a hash only for a blob whose owner this leader has known. Any other holder that lists
a removed id is sent `Delete` without one, and unlinks whatever has that id. Row 21 [failed before too](trash.md). Row 20 passed at 43c42085, and is now safe
only if the first leader's order arrives, which moves the blob to `mismatched/`. None of these was built:

| Option | Why not |
|---|---|
| Move a blob to the trash when its hash is unknown. | It weakens erasure. Removed data would stay for a week on every worker that was down during the removal. |
| Draw ids at random. | A clone has the same generator in its memory, and the same ids for work in progress. Removed ids would no longer form ranges. |
| Keep a hash for each removed id in the catalog, and send it with every `Delete`. | This is the fix, but it is not small. It changes the stored state, which would grow with each blob and not with each range, so it needs a bound of its own. Earlier removals have no hashes. |

### What it would take to keep disguised input (44, 45)

A job reads a part of `out` through a mount that shows another inode and other times, and overwrites `out`. The part goes to `out.previous`, and the next overwrite deletes it,
as it does any unchanged old output. At 43c42085 the first overwrite was refused if the bytes were equal (44). To refuse it again takes a comparison of the
input's content with each old part of the same length, which also refuses a mere copy. If the mount shows other bytes too (45), nothing is left to compare.

## The names that are gone

43c42085 has 1,683 test functions, and d312dcde has 2,161. These are Rust functions under `#[test]` or `#[tokio::test]`, and Python functions that begin with `test`.
68 names are gone, all in Rust. `a_script_that_goes_on_after_a_reported_lack_of_room_gives_no_answer` had gone too, and is back with all of its cases.
A later count found no further name gone, and every successor below still there, but that of row 55, which has its old name again.

| Verdict | Meaning | Tests |
|---|---|---|
| Same | The successor asserts the same promise, or more. | 23 |
| Changed | The product's rule changed on purpose, and the successor asserts the new one. | 25 |
| Gone | The mechanism is gone. | 9 |
| **Weaker** | The successor leaves out a case that still matters. | 7 |
| **Untested** | The case can still happen, and no successor was found. | 4 |

| | File in `crates/` and test, at 43c42085 | Successor | Verdict |
|---|---|---|---|
| 1 | `client/src/destination.rs`: `an_exchange_that_is_undone_loses_a_file_from_neither_folder` | `what_is_written_to_a_folder_after_its_last_check_outlasts_later_overwrites` | Same. Both files are kept. An exchange is no longer undone. |
| 2 | `client/src/destination.rs`: `an_exchange_is_not_undone_once_another_command_has_published` | `an_overwrite_that_another_overtakes_loses_neither_its_output_nor_a_users_file` | Same. |
| 3 | `client/src/destination.rs`: `an_output_that_is_published_just_before_an_exchange_is_undone_is_put_back` | none | Gone. Nothing is undone. The race is in the test above. |
| 4 | `client/src/destination.rs`: `what_is_written_from_within_a_folder_after_its_last_check_is_kept` | `what_is_written_to_a_folder_after_its_last_check_outlasts_later_overwrites` | Same. |
| 5 | `consensus/src/history.rs`: `a_restore_supersedes_only_members_that_are_not_running` | `a_restore_supersedes_only_a_minority_that_is_not_running` | Changed. A restored minority no longer wins. |
| 6 | `consensus/tests/cluster/old_disks.rs`: `one_disk_restores_two_empty_ones` | `one_disk_restores_two_empty_ones_but_only_by_force` | Changed. It needs `force_join`. The commit still survives. |
| 7 | `coordinator/src/meta/known_workers.rs`: `it_is_stored_so_that_a_plain_set_reads_it_and_is_read_by_it` | `a_worker_was_listed_again_for_each_thing_that_was_known_of_it` | Changed. The old form is only read now. |
| 8 | `coordinator/src/meta/withdrawals.rs`: `only_a_withdrawal_that_was_made_and_then_lost_is_made_again` | `only_a_withdrawal_that_was_lost_is_made_again` | Changed. The refusal of an invented withdrawal went with the seals. |
| 9 | `coordinator/src/meta/withdrawals.rs`: `without_a_secret_in_the_backup_the_workers_are_believed_until_they_have_been_heard` | `a_withdrawal_is_made_again_whichever_backups_were_restored_and_however_late_it_is_shown` | Changed. Workers are now always believed. |
| 10 | `coordinator/src/meta/withdrawals.rs`: `a_withdrawal_under_another_secret_is_made_again_after_a_restore` | `a_withdrawal_is_made_again_whichever_backups_were_restored_and_however_late_it_is_shown` | Same. No longer an expected failure. |
| 11 | `coordinator/src/network/tests.rs`: `a_suspended_transfer_is_aborted_once_it_is_unwanted_and_an_old_clients_at_once` | `a_suspended_transfer_is_aborted_once_it_is_unwanted` | Same. Clients that cannot resume are gone. |
| 12 | `coordinator/tests/copies.rs`: `an_output_from_before_a_cold_start_is_set_aside_when_it_expires` | `an_output_goes_to_the_trash_when_it_expires_even_if_it_dates_from_before_a_cold_start` | Changed. Trash, in place of setting aside. |
| 13 | `coordinator/tests/copies.rs`: `a_blob_that_was_committed_with_the_vote_of_a_clone_is_set_aside_and_garbage_is_still_deleted` | `a_blob_that_was_committed_with_the_vote_of_a_clone_waits_in_the_trash` | Changed. The blob was kept until a purge. Now it has seven days, or less if room is short. |
| 14 | `coordinator/tests/copies.rs`: `so_is_one_that_the_clone_of_a_leader_has_committed_in_the_same_term` | `a_blob_that_was_committed_with_the_vote_of_a_clone_waits_in_the_trash` | Changed. Its second round. Likewise. |
| 15 | `coordinator/tests/copies.rs`: `a_commit_that_the_log_has_or_has_removed_puts_no_garbage_in_doubt` | none | Gone. Landmarks are gone, and such garbage goes to the trash. |
| 16 | `coordinator/tests/copies.rs`: `a_clones_commit_is_set_aside_even_if_its_holder_was_cut_off_before_it_heard_of_it` | `a_blob_that_was_committed_with_the_vote_of_a_clone_waits_in_the_trash` | Same. No holder has to hear of a commit. No longer an expected failure. |
| 17 | `coordinator/tests/copies.rs`: `a_clones_blob_is_set_aside_when_another_with_its_id_is_removed` | `a_removal_names_its_blob_by_the_hash_since_a_clone_may_have_used_the_id` with `a_removal_reaches_the_trash_and_spares_another_blob_with_its_id` | Same. The leader's half and the store's. |
| 18 | `coordinator/tests/copies.rs`: `neither_of_two_blobs_with_one_id_is_a_surplus_copy_of_the_other` | `a_copy_that_looks_surplus_waits_in_the_trash_until_its_blob_lacks_copies` | Changed. One may be taken for surplus, but only goes to the trash. |
| 19 | `coordinator/tests/copies.rs`: `two_blobs_with_one_id_are_still_kept_after_a_cold_start` | none | **Untested**. The test above has no later leader and no cold start. |
| 20 | `coordinator/tests/copies.rs`: `a_clones_blob_is_kept_by_later_leaders_when_another_with_its_id_has_been_removed` | none | **Untested**. A later leader's order names no hash. |
| 21 | `coordinator/tests/copies.rs`: `a_clones_blob_is_kept_if_another_with_its_id_was_removed_before_its_holder_came` | none | **Untested**. It was an expected failure, and its bug is still there. |
| 22 | `coordinator/tests/copies.rs`: `a_clones_landmark_puts_no_garbage_of_a_later_epoch_in_doubt` | none | Gone. Landmarks are gone. |
| 23 | `coordinator/tests/copies.rs`: `a_deposed_leader_takes_no_commit_of_its_successor_for_a_clones` | none | Gone. Likewise. Deletion by a later leader is in `what_a_user_removes_goes_for_good_from_every_trash_too`. |
| 24 | `coordinator/tests/copies.rs`: `a_leader_skips_the_ids_that_its_clone_has_used_but_none_of_another_term` | none | Gone. Ids were skipped by landmarks. |
| 25 | `coordinator/tests/copies.rs`: `a_removal_that_is_forgotten_keeps_no_other_removed_blob_from_being_deleted` | `a_blob_whose_removal_is_forgotten_goes_to_the_trash` | Same. |
| 26 | `coordinator/tests/drains.rs`: `an_election_does_not_drain_a_worker_whose_machine_has_the_only_adopted_copy` | `an_election_does_not_drain_a_worker_that_would_leave_adopted_copies_on_one_machine` | Changed. A drain must now leave two machines. |
| 27 | `coordinator/tests/layers.rs`: `each_layer_uses_only_those_below_it` | `each_layer_of_the_coordinator_uses_only_those_below_it` | Same. |
| 28 | `coordinator/tests/restores.rs`: `a_new_worker_ends_the_wait_if_all_the_old_ones_are_lost` | `a_new_worker_and_a_drain_end_the_wait_if_all_the_old_ones_are_lost` | Changed. The operator must also drain the lost worker. |
| 29 | `coordinator/tests/restores.rs`: `a_retirement_in_a_backup_is_not_believed_until_the_worker_is_drained_again` | `a_drained_worker_is_waited_for_until_it_is_forgotten` | Changed. A drain retires nobody. |
| 30 | `jobs/tests/jobs/stream.rs`: `a_program_may_quote_a_lack_of_room_from_its_input_or_its_command` | `what_a_program_says_of_a_lack_of_room_does_not_fail_it` | **Weaker**. It quotes the input, but not the command under `set -x`. |
| 31 | `jobs/tests/jobs/stream.rs`: `a_reported_lack_of_room_is_heeded_beside_words_that_could_be_quoted` | `a_command_that_fails_anywhere_in_a_script_fails_the_job` and `what_a_program_says_of_a_lack_of_room_does_not_fail_it` | **Weaker**. Beside quotable input, only commands that exit with an error are tried. A mere report, and quotations in another case or cut short, are not. |
| 32 | `jobs/tests/jobs/stream.rs`: `a_shipped_script_may_quote_a_lack_of_room_from_its_own_text` | none | **Untested**. `stream/refusals.rs` provides for shipped scripts again. |
| 33 | `lab/tests/survival/sickness.rs`: `a_disk_whose_syncs_hold_up_an_adoption_is_named` | `a_disk_whose_syncs_hang_holds_up_no_adoption_and_is_named_without_a_job` | Changed. An upload meets the disk, since an adoption no longer syncs. |
| 34 | `sim/src/scenarios.rs`: `a_path_outside_the_roots_waits_for_a_dead_worker_only_until_the_timeout_or_its_drain` | `a_path_outside_the_roots_waits_for_a_dead_worker_only_until_the_timeout_or_it_is_forgotten` | Changed. Forgetting takes the place of a drain. |
| 35 | `sluice/tests/end_to_end/adoption.rs`: `a_retired_worker_is_not_one_of_those_that_are_expected` | `a_forgotten_worker_is_not_one_of_those_that_are_expected` | Same. |
| 36 | `sluice/tests/end_to_end/adoption.rs`: `a_worker_that_is_down_is_not_retired_while_it_is_only_draining` | `a_worker_that_is_drained_and_down_is_waited_for_unless_it_is_named` | Changed. Even a finished drain excuses nobody. |
| 37 | `sluice/tests/end_to_end/adoption.rs`: `a_retired_worker_is_not_waited_for_but_is_named` | `a_worker_that_is_drained_and_down_is_waited_for_unless_it_is_named` | Changed. It is waited for, and still named. |
| 38 | `sluice/tests/end_to_end/adoption.rs`: `a_first_night_names_a_replacement_that_never_comes_and_does_not_fail` | `a_first_night_fails_if_a_replacement_never_comes` | Changed. It fails and publishes nothing. |
| 39 | `sluice/tests/end_to_end/adoption.rs`: `a_folder_whose_files_were_deleted_is_empty_also_after_a_restart` | `an_empty_folder_is_not_believed_since_it_may_be_a_mount_point_that_was_never_seen` | Changed. An empty folder is refused. |
| 40 | `sluice/tests/end_to_end/adoption.rs`: `the_memory_of_mounts_is_synced_before_it_replaces_the_old_one` | none | Gone. Mounts are in the replicated roster. See `a_mount_point_is_remembered_though_nothing_was_ever_adopted_from_it`. |
| 41 | `sluice/tests/end_to_end/bases.rs`: `what_a_changed_copy_gave_the_base_goes_when_the_original_is_back` | `a_changed_copy_gives_no_base_and_the_original_counts_when_it_is_back` | Changed. The changed copy is refused. |
| 42 | `sluice/tests/end_to_end/first_night.rs`: `a_copy_that_is_touched_before_it_is_hashed_costs_only_time` | `a_copy_that_is_touched_before_it_is_hashed_costs_only_time_if_another_is_not` | **Weaker**. It has a second copy. With one, a `chmod` now fails the job. |
| 43 | `sluice/tests/end_to_end/integrity.rs`: `a_worker_that_has_heard_of_a_commit_which_the_log_lacks_keeps_its_blob` | `a_blob_that_the_log_knows_nothing_of_waits_in_the_trash_until_a_purge` | Changed. Trash, in place of setting aside. |
| 44 | `sluice/tests/end_to_end/misreported.rs`: `overwrite_knows_its_input_through_a_mount_that_shows_other_times` | `overwrite_keeps_its_input_that_a_mount_shows_with_other_times_or_bytes` | **Weaker**. The input stayed in place. Now it is moved to `out.previous`, and the test ends before the overwrite that would delete it. |
| 45 | `sluice/tests/end_to_end/misreported.rs`: `overwrite_knows_its_input_through_a_mount_that_shows_other_bytes` | `overwrite_keeps_its_input_that_a_mount_shows_with_other_times_or_bytes` | **Weaker**. Likewise. It was an expected failure. |
| 46 | `sluice/tests/end_to_end/misreported.rs`: `an_upload_is_not_counted_beside_its_touched_source_although_the_client_dies` | `an_upload_is_not_counted_beside_its_touched_source_although_the_client_is_gone` | Same. No longer an expected failure. |
| 47 | `sluice/tests/end_to_end/output_folder.rs`: `overwrite_keeps_a_file_that_is_still_open_or_mapped_for_writing` | `a_late_write_to_an_old_output_outlasts_every_overwrite` | Same. It also covers later overwrites. |
| 48 | `sluice/tests/end_to_end/output_folder.rs`: `overwrite_keeps_a_colleagues_file_only_if_someone_may_be_writing_it` | `a_colleagues_previous_output_is_left_to_her_since_its_writers_cannot_be_seen` and `a_writer_is_found_with_a_lease_and_without` | **Weaker**. A colleague's file is now always kept, which is safer. But the search of `/proc`, which serves where leases do not, is tested for a descriptor and no longer for a mapping. |
| 49 | `sluice/tests/end_to_end/own_copies.rs`: `a_job_of_equal_copies_waits_for_the_clients_hashes_also_under_a_new_leader` | `a_job_of_equal_copies_keeps_the_clients_hashes_under_a_new_leader` | Same. The client hashes before it submits. |
| 50 | `sluice/tests/end_to_end/own_copies.rs`: `a_worker_that_comes_late_with_the_clients_files_vouches_in_its_place` | `a_worker_that_comes_late_with_the_clients_files_joins_those_with_copies` | Same. |
| 51 | `sluice/tests/end_to_end/own_copies.rs`: `an_operator_who_waits_on_another_machine_does_not_fail_the_job` | `anyone_may_wait_for_a_job_of_equal_copies_on_another_machine` | Same. |
| 52 | `sluice/tests/end_to_end/own_copies.rs`: `a_wait_on_another_machine_that_is_interrupted_does_not_fail_the_job` | `anyone_may_wait_for_a_job_of_equal_copies_on_another_machine` | Same. A wait no longer takes part in the job. |
| 53 | `sluice/tests/end_to_end/own_copies.rs`: `a_new_client_can_vouch_for_the_copies_in_a_job_of_a_client_of_version_4` | `a_job_that_is_submitted_while_no_worker_is_up_can_be_counted_from_copies` | Same. |
| 54 | `sluice/tests/end_to_end/refused_calls.rs`: `a_try_is_made_again_if_a_signal_interrupts_a_held_allocation` | `a_signal_interrupts_no_allocation_even_while_sluice_is_paused` | Same. The same scene and assertion. Allocations are held again, so the old name fits better. |
| 55 | `sluice/tests/end_to_end/refused_calls.rs`: `a_command_may_allocate_what_its_disk_has_and_is_stopped_if_it_asks_for_more` | `a_command_may_allocate_what_its_disk_has_and_fails_if_it_asks_for_more` | **Weaker**. It accepts the tool's own error, so it passes without the guard. `a_refused_allocation_fails_the_job_although_nothing_reports_it` asks for 7 EiB, and so tests no comparison with the free room. |
| 56 | `sluice/tests/end_to_end/s3.rs`: `a_success_that_arrives_while_a_failed_delivery_clears_up_does_not_appear` | `a_failed_delivery_keeps_its_objects_gets_no_late_success_and_is_completed_by_its_repeat` | Same. No late `_SUCCESS`. The parts now stay. |
| 57 | `sluice/tests/end_to_end/s3.rs`: `overwrite_spares_a_late_write_on_a_store_without_conditional_completion` | `a_store_that_does_not_heed_conditions_is_overwritten_only_if_allowed_or_versioned` | Changed. It was an expected failure. Such a store is refused unless the user allows it. |
| 58 | `variants/src/count/builder.rs`: `a_cell_counter_counts_each_cell_however_often_it_was_logged` | `every_width_counts_each_cell_however_often_it_was_logged` | Same. |
| 59 | `variants/src/count/compare.rs`: `vectors_agree_with_the_plain_loop` | `every_width_does_to_each_lane_what_it_should` | Same. It checks each operation, and not their composition. |
| 60 | `variants/tests/variants/nothing_dropped.rs`: `a_sex_that_the_table_spells_in_another_case_is_refused` | `a_sex_may_be_spelt_in_either_case` | Changed. The sex is applied, and the genotypes are checked. |
| 61 | `worker/src/mounts.rs`: `an_empty_folder_is_a_bare_mount_point_if_it_should_have_been_mounted_at_boot` | `the_mounts_that_are_made_at_boot_are_read_from_fstab_and_from_enabled_units` | Same. A file in the folder no longer excuses a missing mount. |
| 62 | `worker/src/run_queues.rs`: `help_takes_only_idle_threads` | `help_takes_only_the_places_of_maps` | Changed. A rule of scheduling. |
| 63 | `worker/src/sightings.rs`: `a_worker_that_comes_late_refuses_a_file_that_was_touched_since_the_job_began` | none | Gone. Sightings are gone. The promise is in `a_folder_that_is_swapped_under_a_job_is_not_counted_in_both_versions`. |
| 64 | `worker/src/witness.rs`: `only_a_file_system_on_a_server_has_one_name_on_two_machines` | none | Gone. Witnesses are gone. |
| 65 | `worker/src/witness.rs`: `one_inode_and_ctime_on_two_file_systems_are_two_views` | none | Gone. Views are gone. A stamp has an inode and two times, and names no file system. |
| 66 | `worker/tests/scripted/input.rs`: `input_that_is_rewritten_between_two_maps_is_fatal_though_it_keeps_its_length_and_time` | `input_that_is_rewritten_between_two_maps_is_not_read_though_it_keeps_its_length_and_time` | Same. The failure has another kind. |
| 67 | `worker/tests/scripted/input.rs`: `a_copy_that_was_rewritten_is_told_from_one_that_was_only_touched` | `a_copy_whose_ctime_has_moved_may_have_been_written_whatever_was_read_of_it` | Changed. Both are now doubted. |
| 68 | `worker/tests/scripted/input.rs`: `a_rewritten_copy_is_told_from_a_touched_one_after_a_restart` | `a_copy_whose_ctime_has_moved_may_have_been_written_also_after_a_restart` | Changed. Likewise. |

## Not checked

- The body of every old test and of every successor was read, but most of the functions that they call were not. Rows 27, 57 and 59 rest mainly on such functions.
- Successors were sought by file, name and keyword. A case that is marked untested may be reached by a randomized test.
- Tests that kept their names were not compared, except to see that none has gained `#[ignore]` or `#[should_panic]` after its `#[test]`.
- Deleted scripts of `known-issues/` were not examined.
