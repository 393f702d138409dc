# A cohort in a folder or on S3

## The problem

A night that reads only its new files needed a cluster that keeps its disks. A test of three kinds of site showed what that means elsewhere: a new Slurm allocation read all 60 files
for 6 new ones, and counted a withdrawn person again. New workers fetched 382 MB from S3 for one new file of 5 MB. Nobody could ask a question by day.

## The design

The crate `folder` is a second home for [the same format](next-store-format.md). It calls the cluster's tasks, table of persons, policies for merging and stacking, and look-ups.
[The architecture](../ARCHITECTURE.md#the-same-record-in-a-folder) has the commit and the rule for garbage. These were the further choices.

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
A folder's notes now leave the withheld groups out. A cluster's still have them, since its jobs may bring sheets that name them.

### Files that come after a withdrawal

A cluster keeps such a file in its data set and withholds its reads. Here the file's name and header would be the leak. So `add` repeats the withdrawal for each withdrawn name that it meets,
before it maps. One rule then drops the file or takes the person out of its header.

## How it is tested

The model's random histories are played on a real folder, with real read files (`crates/folder/tests/histories.rs`). A reader applies all changes, some of whose deliveries are never
confirmed. Erasure is checked by a search that undoes checksums, compression and base64, since `grep` finds no name in a compressed register whether or not it is there.
Other tests kill, pause or fail a command at each of its syncs, and check the order of syncs and links that a loss of power needs. No power was really cut, and no NFS, Lustre or Amazon was tried.
