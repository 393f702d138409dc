# The next format of the cohort store

This is a design, and [the last section](#what-exists) says what was built and how that differs. Its sizes are calculated from measurements of 9f91f8c7. [Layers](store-layers.md) has what was measured since.

## The problem

Five pieces of work are about to change the store. Each could add a blob of its own, with its own merging, erasure, repair and migration. That is how the last round got its bugs. So the format is designed once.

| Work | Needs from the format | Why 9f91f8c7 cannot |
|---|---|---|
| A night that costs what is new | No step reads a record of every member. Sums follow what changed. | The ledger has 6 kB a file and is read whole: 12.5 s and 1.5 GB at 100,000. Every night rewrites and keeps all sums. |
| Questions that cost what they answer | Carriers and frequencies without pileups | The carriers in 3 kb read 1.7 GB at 100,000 samples. |
| A cohort in a folder or on S3 | Immutable objects, few of them, and no name outside those that an erasure rewrites | Names are in every record, and a batch is 1,025 blobs. |
| A lost range that costs a range | Where each range lies in each file | Nothing records it. |
| A faster map, and untidy input | A second encoding of pileups. Contigs that are gained, or were passed over. | The encoding and the whole reference are in the store's key, so a change counts every file again. |

## The rule

**A store is a set of layers. A layer is immutable, lies in one range, holds one kind of record, and says whose reads it was made from.** A version names members and columns. It names a layer only to save work.

One piece of code then merges, copies, repairs, erases, verifies and exports every kind, in both homes.

| Kind | Range | Has | Is found by | Made again from |
|---|---|---|---|---|
| `pileups` | each | for each window, each unit's pileup | its members | the read files |
| `facts` | the ledger's | for each member: its file, units, counters, sample of reads, and contigs passed over | its members | the read files |
| `extents` | the ledger's | for each member and range, the bytes of the file that hold its reads | its members | the read files |
| `keys` | the ledger's | the keys by which equal reads are sought, sorted, each with its member | its members | `facts` |
| `letters` | each | the reference | the range | the reference |
| `calls` | each | by allele, the counts of the columns that carry it | its key and generations | `pileups` |
| `sums` | each | a base, or a delta over one | its version | `pileups` |
| `columns` | the ledger's | a base or a delta of each column's name, units, generation and remarks | its version | the options and `facts` |

`pileups`, `facts`, `extents` and `letters` may be the only trace of an archived file, and `columns` of a sheet. They have three copies before anything that they replace is deleted. `keys`, `calls` and `sums` are caches: losing one costs time.

### A layer's bytes

```text
layer    = section…, contents, the length of the contents, "SLLAYER2"
contents = kind, encoding, range, key, members, lanes, and for each section its name and length
```

`contents` is JSON, as a summary's manifest is today, so a release can add a field. A reader refuses an encoding that it does not know, by name. Sections are checked by the chunk hashes that every blob has.
A layer has no offset into anything else. So several can be joined into one file, as tasks read them today, or packed into one object.

The trailers `SLBATCH1` and `VarSums1` remain, and are read as layers: a batch as `pileups` or `facts` of encoding 1, and a summary as a base of `sums` with its own `letters`. A merge writes the new form. Nothing is rewritten at an upgrade.

### Members, units and columns

A *member* is one file's content. It is numbered before it is mapped, and its hash is recorded only at the commit. So a file can be hashed as it is mapped, and an `add` in a folder needs only a ticket for some numbers.

A *unit* is the read groups of one member that have one person and one name in the header. A pileup belongs to a unit, and has its number in place of a name. A *column* of a version is a set of units, with a name.
Renaming, pooling and relabelling whole units change only `columns`. Names occur only in `facts` and `columns`, so an erasure of a name rewrites the ledger's range.

A column has a *generation*: a number that it keeps for as long as it has the same units. A top-up, a withdrawal or a relabel gives it a new one.

### The store's key

The key has only what changes a count: the filters of reads, the regions, and whether mates count once. The rest moves out of it.

- **The encoding** is in each layer, and a merge may recode. Pileups are exact counts, so every encoding decodes to the same.
- **The reference** is a list of contigs, each with its length and MD5. A later reference may add contigs. They get new numbers and new ranges after the present ones, and the order of the output comes from the version.
  A member with reads on a contig that it had passed over is stale once that contig is gained.
- **Mates** are joined while a member is mapped, so its stored pileups are final. Mates in different files cannot be joined then, so such a store must refuse them or count them as one machine does. This is the least certain part.

### Sums

A sum is of integers, and each term comes from one column's totals. So a night's *delta* is the new terms of the columns that it touches, less their old ones. For each range, a version has a base and a few deltas.

- A range that a night does not touch has no new layer. A window without reads has no bytes, since the letters are kept apart.
- A night writes a new base in place of a delta once the deltas would pass half of the base. Whole genomes touch everything, so their nights always do. Deltas are for exomes and panels.
- **Only the head, and the versions that a delivery still counts from, keep their sums.** Any other keeps its members, its `columns` and its options, and its sums are made again when somebody asks. That, and not the deltas, bounds a year's sums to three times the latest.
- A delta that takes a person out is made of that person's reads. It has those lanes in its label, like the base under it. So an erasure folds both into a new base, by the ordinary rule.

With genotypes, the sums also have `AC` for each allele, and for each position the called columns by ploidy, which gives `AN`. They depend on the rules of ploidy, which are in the key of the sums, and on each column's sex, which is a remark. A corrected sex touches that column.

### Calls

The step that sums a column's totals also writes its *cells*: the allele, the generation, and the depth and four counts of reads. A cell is kept if it meets the key's least number of reads, or would not be `0/0` at some ploidy.
So the layer depends on no sex and no fraction, and serves every job whose threshold is at least its own. A genotype and its quality are worked out from the counts when they are read. Listed indels are keyed by their left-aligned spelling, with the reads of all spellings.

A night appends one such layer to each range. A reader skips the generations that its version lacks, which makes top-ups, withdrawals and old versions right without any rewriting. Layers merge as batches do, and drop the generations that no version has.
Cells lie in blocks by allele, and the index has each block's first allele. A question filters the rows by the sums first, and reads only the blocks of those that are left.

That is about six cells for a column's window, or 1.5% of the pileups. A store of an earlier release has no generations. Its first version gives every column one, which reads all pileups once.

### Equal reads

A night seeks its new files' keys among the others', and reads `facts` only for the members that share some. As built, the keys are unsorted sections of the ledger's blobs. [The rule for equal reads](same-reads-twice.md) says what the keys are.
The census of a version is its `columns`, brought up to date from the last. Nothing else in a night goes over all members.

### The size of a layer

An erasure rewrites the layers that have the person, and a question about all samples opens one layer for each batch. At 100,000 genomes of 2 GB, in three copies:

| Members in a full batch | An erasure writes | Layers in a range | Blobs in the catalog, at 48 bytes |
|---|---|---|---|
| 1,024, as today | 6.1 TB | 98 | 5 MB |
| 256 | 1.5 TB | 391 | 19 MB |
| 64 | 0.4 TB | 1,563 | 77 MB |

We take 256. It is a number in the merging policy, and no part of the format. Questions that still need pileups will open four times as many layers, so that must be timed before it is fixed.
Each range's layer has its own members, so one is rewritten or made again without the others.

### The two homes

On a cluster, a layer is a blob, and the catalog lists it. In a folder, a manifest lists it as an object, an offset and a length. The layers of one kind from one commit are packed into objects of up to 1 GB, in the order of their ranges.
A night on small files then writes a few objects, and not 2,000. Manifests have only numbers and hashes. The table of persons is an object like `columns`, which an erasure replaces.

An export copies the layers that the other side lacks, by their hashes, and recodes nothing. Members and lanes keep their numbers, since those are in the layers' bytes. So a cohort has a random id, and only cohorts with the same id exchange layers.
If both sides have added members since the last exchange, their numbers may clash. The exchange is then refused, and says which side to take.

## Under a restore, a withdrawal and an upgrade

| | |
|---|---|
| A restore | Layers that the catalog has forgotten are set aside. Each says its kind, range and members, so one that has replaced a lost layer is taken in, as merged batches are today. Missing caches are made again. |
| A withdrawal | Every layer whose lanes include the person's is rewritten without them, or dropped if it is a cache. No kind has a rule of its own. |
| An upgrade | Old blobs are read where they lie. `keys` and `calls` are made from them in idle time, and until then a night or a question does what it does today. Old members have no `extents`, so their lost ranges need an index or a whole read. |

## Options that lost

| Option | Why not |
|---|---|
| Tiles of 128 samples by 64 positions, with parity | A spike gave one allele's counts in 22 ms for 880 ms. But one sample's genome, and so a top-up, would decode 128. The common question needs no pileups at all once there are `calls`. It can come later as an encoding. |
| A pileup for each read group | Any relabel would be free. But a sample in four separate lanes takes 1.74 times the bytes. |
| One pileup for a person, over all files | Dropping one lane would need the other files, which may be archived. |
| Storing genotypes in `calls` | One store serves jobs with other sexes and ploidies, and each would need its own index. |
| Deltas for ever, with every version's kept | A delta of 500 genomes has nearly every position, so it is about as large as the base. |
| Batches and sums in one object for each night | An erasure would rewrite the sums of old nights, and a lost cache would cost pileups. |

## What exists

Layers, sums that share unchanged windows, the index of calls and the keys of equal reads are built. [Layers](store-layers.md) has the reasons for these differences:

| Designed | Built |
|---|---|
| Eight kinds of layer | Three: a batch, a summary and an index. The facts and the keys are sections of a batch's blob in the ledger's range. |
| `contents` in JSON, with the range, the members and the lanes | The encoding, the kind and the sections, in postcard. Members are a section, and lanes are in the blob's label. |
| A delta that is added to a base | A summary that replaces some windows of those under it |
| `letters` as a layer | Letters stay in the sums. An old version's are made again with a copy of the reference that the cluster keeps. |
| Generations, and `AC` and `AN` in the sums | A digest of each sample's members. `AC` is in each layer of the index, and `AN` follows from the sums or from its stretches. |
| `calls` written by the night | Written in idle time |
| Batches of 256 | Merged batches of 512. A round of files still makes one of up to 1,024. |

`extents`, a second encoding of pileups, gained contigs and units without names are not built. [Mates](mates-in-a-store.md) in different files are joined when they are read. So a renaming still [copies the member](pileups-by-person.md), and a pooled job has a store of its own.
