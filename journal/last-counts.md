# The last counts of a file

The manual lets users archive their reads, so a member may be all that is left of a file. Independent tests found several ways in which one left a store on a guess. The rule is now
that a member leaves only for a successor that serves the same jobs, or when its owner confirms the loss. The options below were weighed by reading, and only the chosen ones were built.

## The test is where the loss happens

The catalog predicts whether a withdrawal can divide a member, so that it can ask first. That prediction missed old notes, pooled reads without a group, and relabels, and a folder had none.
The carve now refuses by itself, and the erasure waits visibly. A cluster still predicts, since its leader reads no blobs, but a wrong prediction costs only a second command. A folder tries the carve.

## Old notes

We meant to write version 7's lane maps back on the first night. That rewrites batches, races with a relabel, and does not help an export that was made already. It turned out that each member's
fingerprints say which lane gave reads to which sample. Only lanes without reads are left to guess, and the note's hash proves the guess. If none is proved, they count as left out, which loses no record.

## Two references in one store

| Option | Why not |
|---|---|
| A store for each reference | It would have to be seeded with a copy of all members, since the files may be gone. |
| A longer reference's member serves the shorter one | Every reader must cut the added contigs off. The read counters would be wrong, unchanged samples would be listed as changed, and two references that add different contigs would still displace each other. |
| The displaced member stays as a spare | This was chosen. Each job reads exactly the records that it would have made. |

A spare is carved and erased with its file. It costs a second member for each file that was counted under both references, also by `--reuse none`, and no command frees it short of removing the store.
An export has only the current members, and only the owner's jobs reinstate a spare.

A folder has one reference at a time, so it needs only a way back while a move is incomplete.

## Listed sites

A job with `--only-sites` now fills the whole genome's store. One thing depends on the list even so: a file's reads without a group get a column only if some lie at the sites.
We first thought of falling back on a narrow store for such a file, but one new file would then have needed all archived ones. So those reads alone are counted only at the sites, and the note says at which.
A new list needs such a file again. A member that has all of its reads stays as a spare.

Such a job does not become the own job of a store that has had a night on the whole genome, since the listing and the exports go by that. The files that it adds then show as lacking until the next such night.
