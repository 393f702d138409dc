# Names that outlasted a withdrawal

Withdrawals erased the reads, but three kinds of text stayed. The searches of the models looked only for the name that was withdrawn, and the old cluster of the tests had read groups called `0` and `1`.

## What version 7 stored of withheld reads

Its ledger has the `ID` of a withheld read group, and the name of a file that came after the withdrawal. Such a member has nobody's withdrawn reads, so every output may keep it.

| Option | Why it lost or won |
|---|---|
| Copy the member, and erase the original. | The outputs that have the original would hold up the erasure, or would have to go. |
| Rewrite only the ledger's blob of each batch. | A restored catalog finds a lost batch by the labels of all of its blobs, so older backups would lose those members. |
| **Have every merge conceal, and merge those batches once.** | Chosen. The members keep their numbers and identities, so no output and no list of changes differs. |

The migration picks the members of files that need a rule, the blank ones and the former ones (`catalog/src/cohort/concealment.rs`). A data set without a withdrawal costs nothing.

A new archive, `golden/released/7-withheld.tar.gz`, has groups and files that are called after the sample. Searching its workers showed two more places. Version 7's kept runs have the same notes, so a worker drops those files' runs whenever it joins.
Its trash has the members that a night had superseded. Those go after their seven days, or with the next withdrawal, which may be a repeat.

## Earlier names in a folder

The register keeps the names of former members for the changes, and a sweep forgot only those that were withdrawn. Each member now records which lanes each label stood for, and a name goes when only withdrawn reads have had it.

Withdrawing the earlier name too would have been simpler, and wrong: after a swap it is somebody else's, who may come later. Forgetting every name of an erased member was wrong too, since a relative's name would then be missing from the changes.
If a sweep erases an earlier name before any changes have told of it, the update asks for it, and `withdraw` takes it without withdrawing anybody.

Sexes were the second place, which also let an export keep a sheet's name. The register now has them under hashes alone. The sex under an earlier name's hash stays, since a later sample of that name must not lose it in silence.

## The models

The folder's model now searches every byte for names that only withdrawn reads have had, and for the `ID`s of those reads. The catalog's model searches the encoded catalog for any name that no present file has, whenever there is no job or output.

## What stays

With `ID`s that begin with their `SM`, 6 of 120 histories kept a name. In each, a sheet had given such a group to somebody else, who is still counted. That person's line of the sheet needs the `ID`, as it needs the file's name, so both stay.
Options that name a sample, such as a sheet or `--sexes`, stay with their job's output on a cluster.

## What a second search found

Version 7 ran random histories with sheets, swaps, pools, sexes and late files. We then upgraded, and searched every byte of the workers, a backup and an export, also inside zstd frames. The models ran on new seeds too.

| What | Cause | Outcome |
|---|---|---|
| A withdrawn sample's name and sex outlasted all outputs of version 7. | Its sums have every line of `--sexes`, and stayed as a layer under the next night's. | Fixed: no sums of an earlier release stay under new ones, which costs one whole copy. Going by a version's remarks failed, since those leave out women. |
| After a withdrawal, a readmission and a second withdrawal, a folder kept a name that a header had on another's reads (seeds 7000419 and 7000424). | The first withdrawal took the name out of the listed header, from which the next member learned which names its record repeats. | Fixed: it asks the table too. |
| `cohort withdraw` reported an earlier name as withdrawn, though a later file of that name is counted. | The command printed its arguments. | Fixed: it says that nobody was withdrawn, and JSON has `earlier_names`. |
| After an upgrade, a withdrawal kept an upload that was all the sample's, if the sheet named its read group. | Version 7 listed a header's samples without their groups, so the file might have had further ones. | Fixed: the withdrawal reads such headers first, where it can. |
| An export keeps the header's name for a withdrawn read group of a file that version 7 listed. | Without the file, nothing tells which name was the group's. | Open, unless the withdrawal has read the file before the export. Masking all of them would hide the name of a group that still goes by its header. |

Repeating a withdrawal of version 7 asks for `--confirm` if a pooled store has a shared file that came after it, though nothing would be lost.

The catalog's model fails on seed 7017123, where the same bytes were withdrawn under two names before a restore. The model recalls withdrawals in the order of their names, and so expects the wrong one. The catalog's list is right.
The folder's fails on seed 7000254, where a replacement is asked for its sheet, and the model does not expect that.
