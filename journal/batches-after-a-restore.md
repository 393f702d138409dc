# How a restored store finds its batches

**The problem.** A backup names the batches of its time. An erasure unlinks the old batch, and a drain leaves a merged one behind in a trash. Either way the
backup's versions had no copies, though every record that they needed lay on the workers, in a batch that the restore had set aside.

No option was measured. They were judged by which histories they survive.

| Option | Why not |
|---|---|
| Keep the old batch in the trash | It has the erased person. And a backup may be older than the trash. |
| Have a drain copy the trash | It mends only the drain, and moves terabytes that are seldom wanted. |
| Have the workers remember each merge, as they do revocations | A batch of 1,024 ranges takes about 50 kB to name. Every worker would keep that for every batch, and send it whenever it joins. |
| Let each merged blob say what it is | Chosen. It needs no further state, moves with the blob, and costs nothing until a batch is missed. |

A label has the store, the range and a mark for each member. The leader asks for labels only while a store cannot read some member.

**Wrong guesses.**

- Member numbers seemed enough to recognize a batch. But two histories that begin at one backup give the same numbers to different files, or to one file under different
  sample sheets, and a store would then have counted the wrong person. A mark therefore stands for the file and for the append that made the member. A restore also skips a million numbers, so that
  such a batch is seldom refused.
- It seemed that the found batch could simply replace the old ones. But it may lack an erased member whom a version of the backup still has. The old batch stays in the catalog for
  that member alone. It may yet come back with a late disk, so a reader takes a member who is in two batches from only one.
- Members that were appended after the backup are in the found batch too. They are rewritten out like any that nothing needs, but the found batch is then set aside again and not
  put in the trash, since a newer backup names it.
