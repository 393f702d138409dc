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
Of 30,000 histories, 181 lost an output or a file, and 771 left an erased person's blob in use or in the trash. 1,722 had other files than the model, most of them after a restore. Each of these scenes failed there.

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

