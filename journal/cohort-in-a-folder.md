# A cohort in a folder or on S3

## The problem

A night that reads only its new files needed a cluster that keeps its disks. A test of three kinds of site showed what that means elsewhere: a new Slurm allocation read all 60 files
for 6 new ones, and counted a withdrawn person again. New workers fetched 382 MB from S3 for one new file of 5 MB. Nobody could ask a question by day.

## The design

The crate `folder` is a second home for [the same format](next-store-format.md). It calls the cluster's tasks, table of persons, policies for merging and stacking, and look-ups.
[The architecture](../ARCHITECTURE.md#in-a-folder) has the commit and the rule for garbage. These were the further choices.

| Question | Choice | What lost, and why |
|---|---|---|
| How is the latest manifest found? | Names count down, so it is the first of one listing. | Probing 1, 2, 4 and so on takes 20 requests, and takes a hole in a damaged log for its end. |
| How are reads checked? | A checksum follows each block of 8 kB, seeded by the pack's name. | The cluster's list of chunk hashes costs a further request for each layer, or 512 kB for each GB in the index. The index still has each layer's hash, for an export. |
| When is a ticket opened? | After the map, when the members' numbers are first needed. | Opening it first would let each withdrawal throw away hours of mapping. A closed ticket now costs only the writing of the batch, unless the rules have changed. |
| Which tickets does a sweep close? | Those of ended processes on its own machine, and those over a day old. A withdrawal and the end of an erasure close all. | Closing all would restart a long erasure at every sweep. The clock decides only when garbage goes. |
| What is a file's name? | Its name without the folder. | Nextflow stages links in a new folder for each task, so whole paths would count everything again. |
| Which files does `--part` take? | Those whose names hash to it. | Every Nth of a list is more even, but skips files if one arrives while the tasks start. |
| What may be read between a withdrawal and its update? | No version that has the person. | Making a version on the fly would rewrite all sums for each reader. |
| Which files does a sheet concern? | Only those of its `add`. Others need `relabel`. | A line for "read group 1 in any file" would rename old files. |

### Changes and erasure ask for opposite things

The changes must name a withdrawn sample, and the folder must not. So the summary that is stored has no such name: the review runs a second time without a baseline, and the first result is
only delivered. The register keeps the name until a sweep. If that comes before any delivery, the next changes are refused until the user gives the name again, or asks for all samples.
Keeping the name under a key that lies in the same folder would pass a search, and erase nothing.

A member is erased if it has a withdrawn lane, or a withdrawn name in its header. The second case gives up versions that have only another person's reads under that name.

The first tests called their read groups `g0` and `g1`, and so missed a leak: a real group's id often begins with its sample's name, and the note of a shared file kept it.
The folder's first fix left the withheld groups out of its notes. A cluster cannot, since its jobs may bring sheets that name them, so [both homes now keep hashes](bugs/withheld-files-header-stays-in-the-trash.md#the-record-itself).

### Files that come after a withdrawal

A cluster keeps such a file in its data set and withholds its reads. Here the file's name and header would be the leak. So `add` repeats the withdrawal for each withdrawn name that it meets,
before it maps. One rule then drops the file or takes the person out of its header.

### The register costs what changed

It had 21 MB at 100,000 files, and each command read and wrote all of it. Now it is a stack of sorted segments, with a row for each file, content, person and remark. A command
loads the rows that it names, those that they point to, and the few that bear on all files. From these it makes an ordinary table of persons, so there is one set of rules.
Writing a row that was not sought is a panic.

| What lost | Why |
|---|---|
| A log of changes over a checkpoint | Every command would still read the checkpoint. |
| Fixed shards by hash | 500 new files touch all of them. |
| Withdrawals by rows | They are rare, and older segments would keep the name. A withdrawal loads all rows and writes one segment. So does an `add` that meets a withdrawn person. |

An `update` still reads all rows if any file has a sheet's lines or any sample a sex, since the job takes those as whole tables. It writes none.

## How it is tested

The model's random histories are played on a real folder, with real read files (`crates/folder/tests/histories/`). A reader applies all changes, some of whose deliveries are never
confirmed. Erasure is checked by a search that undoes checksums, compression and base64, since `grep` finds no name in a compressed register whether or not it is there.
Other tests kill, pause or fail a command at each of its syncs, and check the order of syncs and links that a loss of power needs. No power was really cut, and no NFS, Lustre or Amazon was tried.

## An independent check under faults

Ten clients ran `add`, `update`, `withdraw`, `sweep`, `fetch` and `verify` at once, on 150 samples in 110 BAM files, 20 of which had three samples each. There were eight runs of 40 to 100 s on a busy machine,
half in a folder and half on SeaweedFS. Of 4,179 commands, 795 were killed, 175 got SIGTERM, and 446 were paused, some for the rest of the run. The last two runs followed the last fix. The script is not in this repository.

| Promise | What was checked | Verdict |
|---|---|---|
| An answer is that of a plain run. | 449 whole tables, and the substitutions in 160 lists of carriers, against `sluice run` | held |
| A confirmed `add` is not lost, and nothing counts twice. | each of those versions, against the times of 1,704 `add`s | held |
| A withdrawal holds from its commit. | each answer that began after one, for 88 samples | held |
| After an update and a sweep the name is gone. | 85 searches of all packs, with compression undone. The read groups' ids had the names. | held |
| A paused command holds up no other. | The slowest command without a fault took 5.6 s, beside pauses of up to 100 s. | held |
| Changes add up. | 290 confirmed deliveries, applied in the order of their versions | held, if the reader also uses a killed command's output |
| If `update -o` is killed, the next one repeats its changes. | the same | **broken** |

The last promise cannot be kept, since a command can die between its last commit and its exit. That happened in each run in a folder. The guide now tells its reader to use every output that has appeared.
The Snakemake example deleted such an output, and that of any repeated night, so its changes are no longer a rule's output.

One run ended with every `update -o` refused, so that its last erasure was never made. A paused command had delivered version 36 after version 39, and so the changes had to name somebody whom a sweep had erased.
The refusal was right, but asked only for the withdrawals since version 39. It now names the version that it means, and the clients go by that.

Reading the code found three more bugs, each of which now has a test.

- **A loss on S3.** The library reports a `409 Conflict` that outlasts its six retries as "already exists". If the command's own first try then arrived, it found its ticket closed, and deleted the packs that its manifest named.
  A refusal now counts only once the object is seen.
- A question that began before a withdrawal still gave that sample, however long it took. It now looks again before it answers.
- A sweep took a killed command for alive if any thread had got its number.

The check did not try several machines, NFS, Amazon, a loss of power or large files. Sheets, `relabel`, `readmit`, `drop` and `--replace` were tried only one after another.

## What it costs

These are single runs of a development build, on a machine with a load of about 100. So trust the counts, and take seconds only as rough ratios. The first rows are from
`sluice-lab bench folder --large 3000 --genome-size 4000 --size 200MB`, which ran twice. **It has not been run at full size,** where its read files take about 50 GB.

| What | Measured | Target | Floor, and what lies above it |
|---|---|---|---|
| A gene's rare carriers from a disk, at 3,000 samples | 0.08 to 0.14 s | 0.1 s at 100,000 | The index's blocks of that gene. |
| The same from S3 at 40 ms | 0.34 s, 9 requests, 0.5 MB | 1 s | The requests depend on each other: the log, the manifest, the settings, the indexes of packs, the layers, and a last look at the log. None is for a batch. |
| `add` and `update` ÷ a plain run, in CPU | 1.22 and 1.37 | 1.2 | `add` alone takes 0.92 to 0.98 of a run. `update` reads the batch again, for the sums, the index and the changes. |
| `add` from S3 ÷ from a disk | 1.7 and 2.3, with 1.00 times the bytes | 1.2 | The longer of the download and the map. It takes their sum, since a round's objects are hashed before any is mapped. |
| A job on two workers, from S3 ÷ from a disk | 1.9 and 2.3, with 1.01 times the bytes | 1.2 and 1.05 | One request's wait for each split. 186 MB took 343 requests, so the splits still seem to be a few MB. |
| An `add` of 500 tiny files, in CPU | 0.28 s on 1,000 samples, and 0.25 s on about 80,000 | 1.5 times | Its own rows. It wrote 0.8 MB there. With a whole register it took 0.9 s and wrote 17.5 MB, on about 55,000. |

Both targets for the time from S3 were missed, and [the waits were then sought](mapping-from-s3.md).
A whole night on 100,000 samples has not been timed. On 3,000 it took 1.1 times that on 100.
