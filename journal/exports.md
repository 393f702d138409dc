# Exports, imports and adopted objects

## The problem

A cluster's pileups had no backup. If it was destroyed, every read file had to come back from its archive. And a cohort whose files lie on S3 could not have a store on a cluster.

## Exports

An export is an ordinary [cohort in a folder](cohort-in-a-folder.md), so it answers questions and takes withdrawals while no cluster exists. [The guide](../docs/operate/backup.md#export-and-import) has the commands.

| Question | Choice | What lost, and why |
|---|---|---|
| Who moves the bytes? | The client, by the downloads and uploads that it has. They take slots. | Workers that write packs would need the folder or its keys, and a second commit protocol. |
| Do both sides share the members' numbers? | No. The client gives each batch new ones, by the code that merges batches. | Both sides add files, so their numbers would clash. Nothing else looks into a layer. |
| What is new? | A file whose name, content or *mark* differs. The mark stands for its records, and survives merges and erasures. | A merge changes the hashes of all batches, and would send everything again. |
| How does a withdrawal cross? | As the hash of a name, and the lanes that it has taken. | A swept cohort has no name to send. |
| What if the sides disagree on who is who? | The command is refused. So it is after a readmission on one side. | A guess could withdraw the wrong person, or bring one back. |
| Do former files cross? | Their persons do, as hashes. | Without them the model withdrew a person who had only dropped files, and lost another's file that had her name in its header. |
| Which files does an export drop? | Those that have left the data set. | At first it dropped all that the data set knew and lacked. A cohort's withdrawal tells it of shared files that it never had, so their other samples left the backup. |
| Which names do the sexes have? | The recorded ones. | The night's own are those of its sheet. A renamed sample lost its sex, and its withdrawal left the other name behind. |
| What is an imported file? | A file with a hash and no copy. A job with other read filters is refused. | Leaving it out would give a smaller cohort in silence. |

A batch that has merged old and new members crosses whole, though only the new ones are stored. So export every night.

The model's random histories are played on a folder, a catalog and a second folder, with withdrawals on either side and a catalog that is destroyed
(`crates/folder/tests/histories/mirrored.rs`). Other tests kill the client at each of its syncs, and a cluster's nodes during an import.

## Objects as a data set's files

To the leader they are adopted files on shared storage, so none of its rules is new. Only the worker's listing, hashing and looks at stamps have a second form (`worker/src/input/objects.rs`).
An object is hashed under its ETag, which every later read names. So it needs no hashes of chunks, and any worker maps it at once.

A new object is read twice: for its hash, and by its night. Taking the ETag for the content would spare that, but the same file would then be another one on a disk or in an export.
