# A model test of the catalog

**The problem.** Nearly all known losses and holes lay where withdrawals, expiries and restores meet. Only [the years](../checker/README.md#years) played those together, on real processes.
A review of the design timed one run at eight minutes, for 37 withdrawals and four restores. A seed did not fix its timing, so [three of its failures](bugs/left-by-the-years.md) never got a cause.
Neither the simulator nor the catalog's own random test ever withdrew anybody.

**The options.**

| Drive | Gains | Costs |
|---|---|---|
| real processes, for longer | all of the code | minutes for each history, and no shrinking |
| the leader, in the simulator | the leader's choice of steps | modelled workers that must learn read groups, sheets and ledgers |
| `MetaState` and a set of blobs | milliseconds for each history, and a seed fixes all | a driver that stands for the leader and the workers, and can be wrong |

We took the last. The crate `model` has the histories and a plain model, which is written from the promises and uses no code of Sluice. It plays them on a `Home`, of which the catalog's tests have one.
A blob there holds the lanes that went into it, whatever its label says. So a wrong label shows as a loss or as a hole.

**What is checked.** After each step the files and all outputs are read, and compared with the truth. A loss that the present catalog does not feel shows only under a restore, so each history ends by restoring all of its backups.
An output may be gone only for a reason that the documents give, such as a removal, a withdrawal of somebody in it, a purge, or a week in the trash.

## On version 7

The first driver was written against 9f91f8c7, without sheets and without files that lack a hash. It copied the leader's rules of deletion, and answered for the client which outputs hold a person.
Of 30,000 histories, 181 lost an output or a file, 771 left an erased person's blob in use or in the trash, and 1,722 had other files than the model. Some of those alarms are among the excuses below, which the model did not have yet. Each of these scenes failed there.

| Scene | Steps | Row of the known issues |
|---|---|---|
| An expired `--samples` version is unlinked when any other file is erased. | 6 | listed, without a cause; confirmed on a real cluster |
| An expired version's dropped file leaves the trash with another of its batch. | 11 | listed; this scene was written, not found |
| A removal after a clone unlinks the other side's store. | 8 | listed |
| A batch that has lost one range is never erased in the others. | 4 | listed |
| An expired output of another kind of job stays in the trash. | 4 | listed |
| A part that only a lost leader knew of stays in the trash. | 6 | listed; written, not found |
| What a lost history has put into the trash stays there. | 7 | listed, without a cause |
| A version is unlinked at its expiry, since somebody in it was once withdrawn and then readmitted. | 6 | new |
| A repeated withdrawal unlinks an expired version that had left the person out. | 7 | new |
| A withdrawal unlinks the expired version of another, whose file had had the same name. | 6 | documented as intended |
| A file that was away during a withdrawal brings the person's pileups back into use. | 5 | new |
| A recalled withdrawal leaves the person's file in the data set, if it had another name in the backup or was replaced since. | 4, 5 | new; the row needed a file without a hash |

Only the first was repeated on real processes. That matters, since the driver also reported two wrong answers, and a real cluster gave the right ones: the driver lacked the review in which a worker finds that a member has other samples than the job needs.
It has that now, and both scenes stay.

## On the new design

The model was then the first test of the recorded persons and the labels by somebody who had not written them. It got sheets, relabels and lazy adoptions for that, and asks the catalog for every verdict that the catalog gives.
All scenes above hold now. It found these in the new code, and each has a scene.

| What went wrong | Cause |
|---|---|
| A restore counted a withdrawn person again. | The withdrawal got no memo, since that of an earlier data set of the name was equal. |
| `--outputs` removed a night that never had the person. | The night had "read" a file's empty lane for reads without a group, which a sheet later gave to the person. |
| A restore lost a version, if the backup was taken during a merge. | A lane counted as erased while a `--samples` version still kept a member with it. So the new batch was unlinked before the restored store could take it in. |
| A recalled withdrawal erased a batch. | It spared the person's lanes, but not the empty lane of the file that it dropped. |
| An erasure after a restore lost a newer backup's version. | The rewrite also left out a member that had only been renamed. |
| A rollback lost a newer state's version. | Only a restore skipped the numbers of the lost members. |
| A recalled withdrawal dropped others' reads, or kept the person's file. | It took all other read groups of a dropped file for the person's, and any second record of the content for another's copy. |
| A person's pileups stayed in the trash for as long as a night without the person was kept. | That night's member was recorded with a lane that it had left out by name. |
| A person's summaries stayed in the trash after a shared file's batch was wholly lost. | Its member was neither carved nor given up. |
| After a lazy adoption, a withdrawal removed an expired subset of others, and an expiry unlinked a readmitted person's version. | Both went by the lane that a file has before its header is read. |
| The same, after a rename, or for a night that was accepted before a relabel. | The first fix covered only members that were read from their files, by the table as it then was. |
| A batch with a person's reads had an empty label, and outlasted the erasure. | The fix for that took the lanes of the original for those of a copy of its file. |
| A withdrawal unlinked an upload of the losing side of a clone. | An upload's label may be anybody's. |

CI plays 10,000 seeds, which took 34 s on one core of a busy machine. The fixes and the excuses were worked out on those and on some 130,000 more, of which one still fails. It is 186831, in which two data sets of one name have given a file to different withdrawn people, and a restore drops it where the model would keep it.
Six [mutations](../scripts/mutations) of the new rules are each noticed within 2,000 histories, the rarest by 2 of them.

## What new seeds have found

Of 32,000 seeds that had never been played, two lost a newer state's `--samples` version. In each, the backup knew that a merge or an append had begun, and the lost history had committed it.
An erasure in the restored catalog unlinked that batch, as it does any step that a restart has interrupted. Such blobs now stay set aside once a history is known to be lost, as the rule for forgotten blobs says. Both histories are scenes.
The first try at that fix kept a restored store from taking such a batch in, which two older scenes showed at once.

Those 32,000 now pass. Of 16,000 further ones, seed 915817 failed. After two restores, a readmission and four withdrawals, a restored backup kept a file both of whose samples were withdrawn. Their memos were of different histories, and only one said that the file had been dropped. The memo that was read last decided. Now it is enough that one says so.
Seed 186831 was the model's own error. It forgot which file a withdrawal had dropped, once that withdrawal was repeated in an earlier data set of the same name, and demanded the file back.
So were seeds 2208649 and 2222027. A withdrawal that was repeated after a restore took further lanes of a file that the restored catalog had never had, and the model then demanded that of the next restore.
So was seed 2404565. After a restore the model doubted all that a relabel had recorded, though the backup had that relabel. It then took the next relabel for a first sheet, and gave a former file to the new name.
It now doubts only after a relabel that was lost, which also excuses less.
Of 75,000 seeds after that, 3146684 failed. A user took out a file that a relabel had given to a withdrawn sample. The workers remember that as they would a repeated withdrawal, and the model had not counted it as one.

Of 60,000 seeds after the layers of sums came in, 59873 lost a newer backup's `--samples` version of a withdrawn sample. The restore repeated the withdrawal and spared the sample's lanes, which meant only that its batch went to the trash.
The erasure of another sample then unlinked that batch there. To keep the batch would have broken that erasure, so the store now keeps such a member itself, like a forgotten one, and each rewrite carries it along.
A repeated withdrawal or a purge erases it. The same rule covers a file that the backup had dropped and the lost history had added again. No stored type changed.

Of 6,000 seeds from 777000, 780013 lost a newer backup's night. A file had come after its sample's withdrawal, so its member had no reads and no withdrawn lane. A repeated withdrawal dropped it, and the restore repeated that.
The store took this for a user's drop, and unlinked every blob that named the file's other lane. Such a file is now spared like any other that a restore drops.

Two more of those seeds end in a refusal that the model does not expect, and are scenes that are expected to fail. Each refusal names the relabel that settles it. Whether the catalog or the model is too strict has not been decided.
Of the next 19,000, seed 798217 reads a shared file again after two readmissions and a further withdrawal. It is such a scene too, and its cause has not been traced.

## What it excuses, and what it does not reach

Each excuse began as a failing history, and is a limit of the product.

- A purge or a week forfeits whatever the present catalog does not keep. A purge also forfeits the backups of other histories, and to restore one of those forfeits all versions.
- An erasure is not checked for a file that a lost history has added or hashed, since its blobs have lanes that the restored catalog never numbered. Nor is it checked after a clone, or for the members that a store keeps for a newer backup. All of those need a purge.
- An output that is forgotten may go with a withdrawal of anybody in its files, and an expired one if that is repeated and confirmed. After a clone it may go with any withdrawal, and nothing is promised of a store that both sides had: it can take in a batch whose ids the winning side gives out again, so no invariant is checked then.
- After a clone, a lost readmission may be undone again by a later memo.

The excuses for [a copy of her file](bugs/restore-left-a-copy-of-her-file.md), for [a readmission that a restore has lost](bugs/restore-withdrew-a-readmitted-person.md) and for [an expired subset](bugs/withdrawal-took-a-relatives-expired-output.md) went with their bugs.

The driver has one worker that is always up, so it has no late memos and no repairs. It has no changes between nights, no fills, no readers, no reads without a group, and no states of earlier releases.
It copies the leader's choice of the next chore and the worker's rule for a withheld lane, so a fault in those two is not seen.
