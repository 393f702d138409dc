# Tests that had been loosened, and tests that failed now and then

| test | what was done |
|---|---|
| The simulator's client accepted any refusal that spoke of "this token", in three places. | It accepts none. They hid [a bug](bugs/lost-answer-then-refused.md). |
| The torture test ignored the data sets of first nights. | Such a data set may be listed only if its job was accepted, or its outcome is unknown. That hid [a bug](bugs/first-night-leaves-its-data-set.md) too. |
| A slow worker could be diagnosed with either of two causes. | It must be `SickWorker`. |
| One case in 50 of the model had to have mixed waves. | One in 20 must again. |
| A sequence of jobs had ten minutes for each, and no bound on the sum. | It also has 200 s for each job in all, and ten minutes for up to three, as at first. Ten minutes for any number of jobs was wrong: one slow worker can need longer only to read their input. |

Three tests had little slack.

- `every_byte_is_put_down_to_something` failed 4 times in 150 on a busy host, each time with 70 to 82 kB counted on the
  control port for 50 kB sent. The switch counts packets that TCP resends, and the test did not allow for them. It now reads from the sender's
  kernel how many were resent, and allows for exactly those. Without any, its limits are as before.
- The two tests of `isolation` that leave 70,000 nested folders took 222 s beside other users of the disk, of which 23 s were CPU time.
  They now keep the same folders in memory where the machine has room, and took 14 s.
- `waves` compared the mean of four seeds with 1.15, and other groups of four exceed that now and then. It now takes those four and twelve
  more, whose mean is 1.10, with the same limits.

The test of a plan's shares keeps its larger input, and the meter's other tests still wait for their streams to overlap: both
only set the scene.

## An independent audit

Someone who wrote none of them read every changed or removed line of a test from e0185c3 to 12c2300b, also in the modules' own tests,
and commit 07e94a22. Lines that only follow a changed type are left out here.

**Not as strict, and now mended.**

| test | what had been lost |
|---|---|
| `scripted` in `worker` | Its leader passed over any news of a lost blob, which used to fail the test. It now accepts only the blob that the test has damaged. |
| `an_index_saves_reading_and_changes_nothing` | It compared two fields of the accumulators. It compares all but the premises again. |

**Loosened before e0185c3, and the first form still fails.** Both are about cost or the report, and not about an answer.

| test | first form | now |
|---|---|---|
| `a_long_copy_of_the_output_is_charged_to_the_switch…` | The switch's share is over 0.3. It is 0.299, since the copy's end is charged to one worker. | The bound of 0.2 becomes 16 of the 20 s that the copy needs, which is a share of 0.286. |
| `only_a_wrong_guess_and_its_neighbour_are_mapped_again…` | Two maps for each wrong guess. Three wrong guesses can cost seven, [by design](splitting-text.md). | Its bound for each split allowed four. It also has a bound on the total again, of three. |

**Allowed more, because the documents now promise less.** These tests are exact for the new rules.

| test | the new rule |
|---|---|
| The torture test's and the judge's limit on running jobs | The reserve is [rounded up](bugs/no-reserve-below-eight-places.md). The torture test holds each user to the old limit, and so does the judge in runs with one user. |
| Their audits purge after *most* schedulers were down at once. | Blobs are then [set aside](bugs/lagging-survivor-sweeps-confirmed-blobs.md). Every run of the judge has such an outage, so none would notice a blob that is set aside needlessly. |
| `htsjdk.rs` and `reference.rs` give their CRAM an `M5`, or one contig for each slice. | The old input is [refused](bugs/cram-without-any-checksum.md), which `one_reading.rs` asserts. |
| `lost_schedulers.rs` uploads a second file. | One file in two data sets is [refused](bugs/adopted-file-counted-twice.md). The faults and assertions are the same. |

**As strict, or stricter.**

| test | why |
|---|---|
| `operating.rs`, the drain | It waits for the other holder to read its copy, and asserts once more that the only holder is not drained. |
| `operating.rs`, the queue | It asserts which job begins after each one that ends, in place of the order of the commits. |
| `scenarios.rs` | Two halves of a cluster must now finish in the 100 s after which the cut used to be mended. The job with corrupt segments has the same ten minutes and message, with a timeout of 60 s in place of a count that is gone. |
| `randomized.rs` | Each job keeps its ten minutes, and their sum has a bound. |
| The simulator's `consensus.rs`, `client.rs`, `first_night.rs` and `restore.rs` | Random wall clocks were added. The excuses for "this token" and for outputs after a rollback are gone. |
| The simulator's `check.rs` and `attachments.rs` | They excuse orders of a leader of the lost history, and a deletion only if a copy remains. Before, all newer outputs were excused after a rollback. |
| `diagnosis.rs`, the slow worker | It has one cause. |
| `waves.rs` | The limits are the same, on a mean that has the old seeds and less noise. |
| `meter.rs` | The lower bounds are the same. The upper ones grow only by packets that the kernel counts as resent. |
| `frames.rs` | The secret is tried under three pairs of subjects. The fuzzer must meet all four kinds of opening, where there were three. |
| `scripted/input.rs`, `scripted/sessions.rs` | One failure has a new name, and three tries have their own ids. |
| The model | It needs mixed waves in one case of 20, compares counters whenever there are any, and asserts the refusal of each option that it then takes out. |
| `dashboard.rs` | It reads the job's id from the reply. The check that ids are consecutive was incidental. |
| `isolation.rs` | The folders and limits are the same. |
| `network/tests.rs` | A transfer that waits for a disk now gives way to others. There is a test with others and one without, both with the timeout. |
| `lost_answers.rs`, `shell.rs`, and the tests in `bases.rs`, `sink.rs` and `file_hashes.rs` | They assert more: the same removal is repeated, a huge frame was really begun, chunks have one length, and no chunk is read twice. |
| `resuming.rs`, in 07e94a22 | It adds a try that ends before its first byte, and the yields count from one again. |

The test of the sender's kernel limit is there, as `nor_does_it_hold_more_for_an_uneven_reader`. The cases of `checker.slow_disks` are
still not in `make test`.

## A second look at the audit's own bounds

Someone who wrote neither judged the two bounds that the audit had replaced. Both first forms were wrong, and both replacements were looser than need be.

- **Two maps for each wrong guess** contradicts the test beside it. If splits 1, 3, 5, 7 and 9 guess wrong and spoil their ends, the leader sees nine broken
  seams, as it does if all nine guess wrong. For those the other test demands that eight be mended at once, which here costs 13 maps. The test now has the exact
  worst case: one map for each wrong guess, and two more for each gap between them only if they spoil their ends.
- **The switch's share of 0.3** was written one commit before the account was first filled in. That form also took all that a small output saves, 23.8 s, for the
  switch's. But the switch is full for only 16.75 s of the copy. For the last 7.4 s slots are free, and more of them would not help, so the account is right. The test
  has its 0.3 again, for the time of the whole copy, beside the audit's 16 s for the switch.

## The schedulers' tests, after 12c2300b

Someone who did not change these has judged them.

| test | verdict |
|---|---|
| `without_the_wait_a_rolled_back_disk_loses_a_commit` | As strict. It is the control of the test before it, and asserts the same loss. Its old disk is now refused the flag, which `nor_can_the_folder_of_a_member_that_has_been_replaced` asserts. |
| `a_leader_refills_a_follower_whose_log_went_back` | As strict. The log goes back by a commit and no longer to nothing, which cannot happen under a leader any more. It also asserts that the follower applies what it had lost. |
| `a_full_queue_is_reported_at_once` | As strict. It uses the code that `job/queue.rs` gives, and the other code has its own test. |
| The torture test's audit | Stricter. It excuses no exit at all. |
| The lab's wait for a paused process | Sound, and no assertion. A traced process never shows `T`. It also shows `t` while its tracer looks at it, but then the signal is pending and it runs none of its own code before it stops. |

`an_analysts_request_is_not_decoded_beyond_a_limit_on_memory` failed on a busy machine, and twice in two runs on one core with fourteen busy loops. It made its
half a million inputs after it had opened its session, on the thread that sends the heartbeats, so the leader hung up after 3 s. On that core the leader also
needs over 3 s for the request, so the test hung up in its turn. It now makes the request first, waits through silence, and tries again if the leader hangs up, as a client does.
The requests and the assertions are the same. With that it passed twice in two runs on that core.

## The tests that changed with the last limits

Someone who did not change these has judged them.

| test | verdict |
|---|---|
| `only_a_wrong_guess_and_its_neighbour_are_mapped_again…` | Stricter. For n wrong guesses it allowed 3n maps. It now allows n, or 3n − 2 if they spoil their ends. |
| `a_long_copy_of_the_output_is_charged_to_the_switch…` | Stricter. It keeps every assertion, and adds one. |
| `an_analysts_request_is_not_decoded_beyond_a_limit_on_memory` | Stricter. Any end of the session used to satisfy it. It now needs the decoder's own refusal, for both kinds of request, and then an answer in the same session. Its new half failed on one core with fourteen busy loops. Since 3639050e it passed there, in one run, which took 47 s. |
| `no_refusal_is_sent_and_no_entry_listed_before_the_audit_log_has_it` | Stricter than `a_refusal_that_was_sent…`. A report that is asked for before the commit must still have the entry, and now neither reply may come before that commit. |
| The oracle in `mpileup.rs` | As strict. It still decides every entry. It only takes no read for a mate that begins past its contig's end, and so has no entry in the pileup. |
| `awkward_pairs_follow_the_written_rule` | As strict. Its generator has moved into a function, with the same seed, size and names. |

## The last changes to the schedulers' and the slow disks' tests

Someone who did not change these has judged them.

| test | verdict |
|---|---|
| `full_schedulers` | As strict. No assertion or limit has changed, and the operator now has half the room in which to cancel and remove. A reserve that is whole again may rightly admit work, so the old scene was wrong. Moving the reserve, in place of emptying it, keeps the disk full. |
| `an_analysts_request_is_not_decoded_beyond_a_limit_on_memory` | As strict about memory, which is its subject. All three answers must come in one session, within 60 s. A leader that always hangs up fails it. One that does so now and then passes, and it no longer asks for an answer within 3 s. |
| `what_a_failed_write_or_sync_has_thrown_away_is_written_again` | Stricter. It keeps the failed sync, and adds each failed write. |
| `mutants_of_an_opening_never_panic_or_balloon` | Stricter. There are five kinds of opening now, and the fuzzer must reach all of them. |
| `overtaking-100` and `overtaking-150` | Easier than before, since the lab no longer charges for blobs. That is right for the large job, whose three charged reads left it no time. It was not needed for the small jobs, so these two are as strict only together with the two `uncached` cases. |
| `uncached-100` | It is not a wrong test, so leaving it out of `make test` hid a miss. Its small jobs now run as a known issue, with the same lab and limit. Its large job is still run only by hand, and `uncached-150` guards the same fix. |

The small jobs' 3 s in the other slow-disk cases are time on the clock, so a host that is busy enough can still fail them.

## Tests that had not been seen to fail, and one that allowed a hang-up

With the four fixes taken out again, each of these failed: `neither_format_nor_order_nor_splits_change_the_counts` (CRAM 3.1's names),
`the_inputs_alone_decide_which_indexes_are_proved`, `ctrl_c_is_heard_while_a_job_is_prepared` and
`a_misspelt_line_of_a_sheet_is_named_however_many_read_groups_a_file_has`.

`an_analysts_request_is_not_decoded_beyond_a_limit_on_memory` no longer tries again. The hang-ups were [the leader's fault](bugs/decoding-counts-as-silence.md).

`no_extreme_field_of_any_request_stops_the_leader` is new. It sets each number of each kind of request in turn to an extreme, and found no fault.

## The tests of clones and rollbacks

Someone who did not change these has judged them.

| test | verdict |
|---|---|
| `two_blobs_with_one_id_are_still_kept_after_a_cold_start` | Stricter. Its body is the same, and it must now pass. |
| `misses_a_retired_worker` in `restores.rs` | As strict. Its second half has moved into a function, whose worker joins once more only if the leader hangs up on it. |
| The scripts that wait for a worker's `withdrawals` | As strict. That file is no longer empty before the first withdrawal, so they wait for one that is made no earlier than the one they need. Their verdicts are unchanged. |
| `a_disk_that_has_only_missed_a_cold_start_that_left_no_mark_catches_up` | It failed as expected in all of 46 runs, 12 of them at once on one core. |

## The tests of a resumed upload, a wrong guess and a hung read

| test | verdict |
|---|---|
| `a_resumed_upload_sends_again_the_blocks_whose_copies_were_lost_unseen` | As strict, in the view of someone who did not change it. It can no longer pass for want of an interruption, and without the fix it left a confirmed data set with no copies. It loses one block where the old test lost all, which is harder to notice. Its upload now ends by an error, and not by a kill, but the leader takes both over in the same way. It waits for conditions, and needs only that two workers restart within 30 s. |
| `a_wrong_guess_is_not_taken_for_bad_input_once_the_true_start_is_known` | It is new, runs in virtual time, and fails without its fix. |
| `a_copy_does_not_count_while_a_read_of_it_hangs_but_its_neighbour_does` | It replaces `a_worker_stays_away_while_any_read_of_a_blob_hangs`, which asserted [a harmful rule](bugs/hung-read-counts-as-a-copy.md). Someone who did not change it finds it as strict. It keeps the same hang and the same two limits, and also asks that the leader is told, that the neighbour stays, and that the copy counts again. |

## The last changes to the tests of files that are given twice or misreported

Someone who did not change these has judged them.

| test | verdict |
|---|---|
| `a_touched_source_is_its_upload_but_an_inode_that_was_used_again_is_not` | Stricter about wrong answers. The assertion that was turned round asked for a file to be counted beside an upload with its inode number, length and hash, which is just what a touched source without a time of birth has. A new one keeps other content from being refused. The price is a refusal if an equal file takes over the inode on such a file system. |
| `a_job_of_a_client_of_version_4_counts_no_other_file_than_the_clients` | Stricter. It keeps its scene and its assertion, which must now hold, and also asks for the reason of the failure. The job has a user now, so that `wait` is its owner's and may answer for the file. |
| `frozen_times.py` | As strict. Without its three new settings it gives the same answers as before. |

## The tests of three fixes that were undone

Someone who did not change these has judged them. Each was as new as its fix, and went with it. None could be as strict about its old bug, so each of those has an expected failure again.

| test | verdict |
|---|---|
| `a_restore_gives_back_no_adopted_file_that_an_operator_has_dropped` | Rightly removed. Its promise is asserted by `known-issues/dropped-adopted-file-returns-with-a-restore`. Its successor, `a_restore_leaves_out_no_file_that_was_dropped_and_adopted_again`, compares a job's whole output. |
| `a_job_is_found_by_its_token_after_its_client_was_upgraded` | It asked for the answer of an older revision, which may be wrong, and is now expected to fail. It covers the removed expected failure for added options, whose repeat had another revision too. `a_token_does_not_get_the_answer_of_another_revision` guards the refusal. |
| `a_worker_that_is_killed_as_its_marks_are_removed_starts_again` | Its second half is unchanged in `a_worker_whose_marks_are_removed_while_it_runs_can_restart`. The removal of its first half is now made by `known-issues/worker-killed-as-its-folder-is-emptied`, which asks for the same joining. |

## The worker's scripted leader

| change | verdict |
|---|---|
| It passes over [reports of slow syncs](bugs/scripted-leader-takes-a-slow-sync-for-an-answer.md). | As strict, in the view of someone who did not change it. No test asked for either report, and neither answers an order. Any other stray report still fails, and the 60 s for an answer are not renewed by them. A worker that called a quick sync slow would no longer fail this suite, but no test was about that. All 34 tests pass. |
| It passes over a listing's progress. | As strict, in the view of someone else who did not change it. No test asked for that report, and it answers no order. It is sent only when a listing has taken a second, and it does not renew the 60 s. `Listed` and `HashedCopy` still reach the tests. The suite no longer fails a listing that takes between 1 and 60 s, which no test was about. |
