# Years of a cohort

**The problem.** Independent tests found dozens of losses that the random checks had missed. The check of nights never restored a backup, let an output expire or retired a worker, and its clients rested often enough for any repair.

| Option | Why, or why not |
|---|---|
| Deal these as further random faults. | Two of them together exceed what is promised, and a restore in the middle of an edit leaves the judge without a known cohort. It was not built. |
| Write one directed test for each. | Those exist, and each has the one history that its author thought of. |
| Play them as chapters, one at a time, on the history that random clients have left. | This was chosen. Losses stay within the promises, while merges, sheets and withdrawals come by chance. |

A backup is taken under load, but between two edits. The clients stop for a restore, and the judge learns from the record which jobs it has lost.

## What it found

The first dozen runs showed these. None had a directed test.

- An expired version was lost for good once another file of its batch was erased, though a backup had it.
- After two files had swapped names, a restore repeated a withdrawal on the other person's file.
- A night failed at once while one of each worker's two disks was late.
- After a restore, nights failed with the advice to remove an output that was removed already.
- After a restore, an erasure waited for a batch that no longer existed.
- A job with bad input waited for minutes for a worker whose disks were dead.

## Wrong guesses

Each of these was a false alarm, and the check was changed.

- A sample whose file only changes its name is listed as changed.
- A name that a sheet has given to another's reads stays in those pileups when its owner's file is dropped.
- The expiry of a withdrawn person's last output erases her, so no backup brings that output back.
- After a restore, the pileups of a file that is merely dropped may stay in the trash.
- Destroying a worker with one dead disk, just after a second worker, is a double loss for a new output.
- An expiry also erases one who was withdrawn after a mix-up, and the old files of one who was readmitted. So every output that a withdrawal has named is removed before that chapter takes its backup.
