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
Only the owner's jobs reinstate a spare.

A folder has one reference at a time, so it needs only a way back while a move is incomplete.

## Spares in an export

An export had only the members for the store's own job, and said nothing of the others.

| Option | Why not |
|---|---|
| Refuse the export while the store has spares | No command frees a spare. One trial would stop every nightly export, and so lose the new samples' copy too. |
| A folder for each reference | The user must know to make it, and two imports do not add up to one store. |
| The folder keeps the spares, without using them | This was chosen. |

In the folder a spare is a former member that the batches must keep, so a withdrawal finds it by the same rule as any other. The next update carves it. Each is copied on its way in, since it may have the names of an old sheet.
It costs the spare's room once more, and about 100 bytes for each in the register's head, which every command reads. Neither was measured. A store without spares costs nothing.

Carrying the members was not enough. A job finds the store of its own reference or of a shorter one, so the store that an import made for the longer reference was of no use to the shorter. The export records the store's first key, and the import makes it under that.

## What cannot be mended

These were examined by reading, and each has a test that is expected to fail.

- **A rename or a recount by version 8, after the backup that is restored.** That version's appended batches have no label, so nothing says of a blob which store, range or batch it belongs to. Its merged ones name no files, and a mark cannot be recomputed without the first blob of the lost append. Labelling all batches at the upgrade would rewrite every store, and help only those who have upgraded and so have a newer backup. A rename by version 9 is found, also from a backup of version 8.
- **An expired output of chosen samples, whose file has a withdrawn relative.** A version is read from its members, and that member has the relative's reads, so her erasure and the output's restore need the same blob. The carved copy has another number and identity, which the version's sums do not know. To keep both, such a job would have to carve members of its own, at the cost of a copy for each question. That was not built. The erasure [now waits for that output](bugs/withdrawal-took-a-relatives-expired-output.md).
- **A withdrawal after a clone.** Both sides go on from one log with one counter, and no entry tells either that it is a clone. Numbers of each leader's own would need an entry at every election before any edit, and would break the ranges in which lanes are stored. That was not built either.
- **A column's name from before version 9.** Version 8 did not note it, and the withdrawal has erased the outputs and sheets that had it. A late lane under that name looks like any new sample's, so only refusing all new samples would keep her out.

A backup from before the first run with a second reference has no counts for that reference, just as it has none of a later file. An import of a later export brings them back as spares.

## Listed sites

A job with `--only-sites` now fills the whole genome's store. One thing depends on the list even so: a file's reads without a group get a column only if some lie at the sites.
We first thought of falling back on a narrow store for such a file, but one new file would then have needed all archived ones. So those reads alone are counted only at the sites, and the note says at which.
A new list needs such a file again. A member that has all of its reads stays as a spare.

Such a job does not become the own job of a store that has had a night on the whole genome, since the listing and the exports go by that. The files that it adds then show as lacking until the next such night.
