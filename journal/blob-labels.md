# A blob says what it holds

## The problem

The catalog decided what to delete from lists of blob ids. It had five of those, a trace of each job on a cohort store, and a list of what expired outputs had counted.
All were bounded, and all forgot their oldest entries. A restore rolled them back. Six known bugs came of that, and a review of the design traced them to one cause:
the catalog inferred afterwards what a blob held. The model test then found all six on the old code.

| What went wrong | Why |
|---|---|
| The erasure of one sample destroyed another's expired version. | Only the trash remembered that version, and a batch there cannot be rewritten. |
| An expired version of `--samples` was lost. | Its sums were logged with all members of the store. |
| A clone's blob was unlinked. | Clones give out equal ids, and only 20,000 removed hashes were kept. |
| An expired output, or a part of an interrupted job, kept a withdrawn sample in the trash. | Nothing said whose it was. |
| So did a cluster that went through several restores. | The restored log had never heard of what a lost history had put there. |

## The design

The log gives each job, step and upload a range of blob ids and a label: a random owner, and the lanes that it reads. A worker keeps that label for as long as it has
any of those blobs. `MetaState::fate` unlinks a blob that is out of use if its owner is removed or one of its lanes is erased.

The label does not name the data set, since no two data sets share a lane. An upload has no lanes, because its files are numbered only once they are stored. So it goes by its owner alone.

| Where the label could lie | Cost |
|---|---|
| In each blob's file | A worker would open every blob at its start, and an old blob could not be read by the same code. |
| In each blob's name | Every tool and test that looks at `blobs/` would change, and lanes do not fit a name. |
| In an extended attribute | A plain copy of the folder loses it. |
| **In one file for each owner, with its range of ids** | One file is synced beside the owner's first blob on each disk. A join reports one label for each owner. |

The last has one weakness: a clone's owner may claim the same ids. A new label therefore leaves out the ids of the other's blobs. If the very id is written again, the other's blob goes to `mismatched`.

An expired output stays in the catalog for seven days. Its own blobs still go to the trash, which yields to a lack of room as before. A version also keeps its members in the store,
and lets go of them early if the stores must give up their third copies.

The record of ranges never forgets by itself. At 1,500,000 ranges it refuses jobs until an operator purges.

## Wrong guesses

- **A lane can be erased as soon as no output holds it.** The model test showed that this loses data. A version of `--samples` keeps a whole shared file, so a batch in use could name an erased lane.
  After a restore that batch was unlinked before the store could take it back. Now a lane is erased only when its last member has left the store.
- **A member has all lanes of its file.** A file that comes after a withdrawal has no mark, so its member held up a later erasure of reads that it never had. A batch's label now leaves out whoever its job withholds.
- **An output that holds a withdrawn sample need not be hidden.** An older test demanded that such an output wait in the trash. Only a version is removed at once, since an erasure is waiting for it.
- **An upload of an unknown owner can go at any erasure, like old trash.** It may be one that a clone has confirmed.
- **A store's blob that names no lanes can go at any erasure, like old trash.** After an upgrade, a merge may have such a label. A review showed that restoring a backup from the middle of that merge
  unlinked the only batch that was left. It is now set aside.

## What it costs

The label is one more entry in the log, which the maps usually hide. With each sync of the scheduler delayed by 300 ms, a tiny job took 3.8 s instead of 3.2 s (medians of eight runs), since its plan waited for that commit.
Proposing the label just before the plan saved that in four of eight runs, and was not kept. One entry for both should save it always. The same delay on the workers cost nothing that we could measure, and an upload took no longer either way.

## What is left to a purge

- The two sides of a clone give the same numbers to different lanes. So no withdrawal touches the losing side's blobs while the log can tell them for a clone's.
- A file that came after a backup gets new lanes when it is added again after the restore. What the lost history had of it counts as set aside.
- A job that runs again after a restore leaves the parts of its lost run set aside, also when its output expires. At first they went to the trash with it, which the simulator found in 271 of 10,000 seeds.
- A job over paths has no lanes, and those of a removed data set are nobody's. A withdrawal lists its owner's expired ones as doubtful, unless it [finds her adopted file there](bugs/expired-output-over-paths-kept-her.md).

## Tests that were replaced

| Before | Now |
|---|---|
| `a_dropped_file_stays_in_the_trash_when_somebody_of_its_batch_withdraws`, which was expected to fail | `an_expired_version_with_a_dropped_file_outlasts_the_erasure_of_somebody_of_its_batch` also restores the version and reads it. |
| `a_blob_whose_removal_is_forgotten_goes_to_the_trash`, `the_latest_removals_are_remembered_though_older_ones_have_higher_ids` | `no_removal_is_forgotten_however_many_follow_it` |
| The simulator demanded that the files of expired versions leave the store. | They must stay, which the catalog's invariants check. `a_dropped_file_leaves_the_store_when_its_hidden_versions_are_purged` shows that they leave. |
| `a_batch_that_a_lost_history_may_have_committed_does_not_go_with_a_dropped_file` demanded the deletion while the night still ran. | It demands it once that night has ended. The night's own leader deletes its tries at once. |
| `what_a_cold_start_has_set_aside_goes_when_its_own_file_is_dropped_and_not_before` demanded it at the drop. | It demands it once the file has left the store, which the status shows. |
| `a_dropped_lane_is_erased_though_a_later_sheet_has_renamed_her` waited for the file in the trash. | It asserts that a hidden version keeps the file. No sheet has named that file, so the test now withdraws its recorded name too. The guess by shared names is gone. |
| `a_cut_that_catches_both_slots_costs_under_five_seconds` was expected to fail for one seed. | The new messages have shifted that run, which now loses 2.3 s and has joined the other 99. The expected failure now runs [other seeds](bugs/two-seeds-over-their-time.md) that lose over five seconds. |
| The check of nights excused an interrupted part in the trash. | It excuses nothing. |
