# A year's sums, and nights with little to do

## The problem

A new genome changes every window, so each night wrote all sums and kept them: a year took 365 times the latest. [Dropping the old ones](store-layers.md#what-was-taken-out) had been built and taken out,
since making them again needed the user's reference file.

## The options

| Option | Why not |
|---|---|
| Deltas that are added to a base | A night's delta has nearly every position, so it is as large as the base. |
| Keep each version's rows, and drop the rest | Every row's `INFO` changes each night. At a hundredth of the sums, a year's rows alone take 3.6 times the latest. |
| Take an old version's letters from a later one's sums | The erasure of a later sample would then take an earlier version's letters with it. |
| A layer with each range's letters, and sums that are made as they are read | A question would cost only its own windows. But deletions and repeats reach past a range, and an export would need the job's options and its sites, which no format has. It would be a second way to make rows. |
| **Make the sums again in a step, and keep the reference in the cluster** | The reader waits for all ranges. |

The last needed no new kind of blob. A worker that lacks the reference was already sent it from a hidden data set, which is copied, repaired and kept for as long as an output refers to it.
The leader now asks for that upload when a store with large sums gets new files, and the client does it while the job runs. So a first count and an empty night never pay for it.

**A version may drop its sums only if the catalog had its files when it was committed.** Then every backup that has the version has the reference too. My first plan was to drop any version once the reference was there,
and to send its sums to the trash. But a backup that is older than the trash would have lost a version that it restores today. The price is that the first version or two keep their sums. They count toward the bound.

The newest versions keep their sums while all take at most twice the latest. With the next night's that makes three times. At first any older version that fitted was kept too, which let a small one outstay a newer one.
The latest was first measured by its whole stack. But one genome's pileups can be so much smaller than the sums that last night's layer stays under the new one, wholly hidden, which doubled the allowance. It now goes by the largest layer.

A cohort in a folder has the reference among its settings, and its reader runs the job's code. So there a question makes only the ranges that it needs, from the nearest version that has its sums, and stores nothing.
The version keeps its ledger's summary, which has the sexes as they were.

An erasure needs no new rule, since sums that are made again have their members' lanes. It still rewrites whole batches.

After 24 nights that each added a sample on a genome of 1 Mb, 35 MB of sums had been written, and the latest had 1.77 MB. A worker had 4.4 MB, and a folder 5.2 MB. That was before the last of these changes.

## Names in the sums

Each range's summary had the job's whole list of sexes. A list may name people who are not in the version, and a summary can lie under later ones long after its job is removed. So a withdrawal left such a name behind.
A summary now has hashes of the names, as the catalog does. It has only those that can change a ploidy in its range, which on the autosomes are usually none.
My first version forgot the one place that copies a summary's style into an ordinary part, so a version that the client rendered had only females. The test of random nights found it.

## A night without new files

I expected the 1,025 tasks and their blobs to be the cost, and meant to share untouched ranges between versions. The profile showed otherwise. The job took 1 s of the night's 21, and the rest was the delivery.

| Share of the samples, on a human reference with one exome | Cause | Change |
|---|---|---|
| About 60% | Each of some 2,000 steps started a process. | A thread keeps its executor for a second, for the next step of the same user. |
| About 13% | Each report had the leader go over all of that worker's tasks. | It stops once the worker's threads are taken. |

A kept executor also keeps its tables of likelihoods, which each part of `new-samples.vcf.gz` had computed anew.
A window without an `N` now stores its letters in two bits each.

These are CPU seconds of all processes, for one exome of 420 MB on a reference of 3.2 Gb, with two workers and `--genotypes --deliver changes`. Each is one run on a machine with two to four times more work than cores.
**The builds differ:** the later one is a development build, in which the job without a cluster takes 2.4 times as long. No release build of it was measured.

| | Before, release | After, development |
|---|---|---|
| Without a cluster | 21 | 48 and 52 |
| The first night, once the reference is packed | about 84, which is 126 less two packings | 91 and 113 |
| The ratio, whose target is 2 | 4 | 1.8 to 2.3 |
| Its sums | 977 MB | 771 MB |
| A night without new files, whose target is 3 | 28 | 7.5 to 8.5; 19 under the heaviest load |

The later runs also skipped the writing of empty parts. That gained nothing that they could show, and was left out.

## What stands in the way

The profile of a night without new files is now flat. It still renders every row of `sites.vcf.gz`, and takes four steps for each of 1,025 parts of that file and two for each of `new-samples.vcf.gz`. Each step is a round trip through the leader,
and a writing or checking one opens its file by a checked path. One of two workers made 19,000 calls of `openat` and 36,000 of `readlink`. Steps that cover many small parts would be the next change.
The job itself takes 0.24 s of the night's 2.6 on the clock, so sharing untouched ranges without a task was not built.

An exome's sums are still mostly letters, which are hashed, copied and hashed again. A reader of an old version on a cluster waits for all ranges, though it may want one.
