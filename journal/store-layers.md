# Layers: sums that cost what changed, and an index of calls

[The next format](next-store-format.md) gives the problems. A night rewrote and kept the sums of the whole genome, an exome's sums were mostly letters, and carriers read every pileup.
Every figure here is one run on a machine with ten times more work than cores, against 02c1ce05. CPU seconds are those of all processes, the client's included.

## What was built, and why

**A layer's trailer names its sections.** It was JSON first. That made a look-up in 70 tiny batches read 134 kB of 477, and a test of the bytes that are read failed. Postcard has a third of the bytes, and can gain fields too.

**A summary replaces some windows of those under it.** The design had deltas that are added to a base. But a row has the cohort's depth, so every reader of rows would have had to add them up.
Replacing windows needs only a merged index when a summary is opened. A summary stays under a new one only if it has no other members, so an erasure needs no rule for it, and while it is twice as large as all above it.
Sharing blobs range by range lost, since a summary says whose version it is. The price is that an exome on top of whole genomes rewrites every window in which it has one read.

**The sums pass over blocks of 96 positions that have no read.** That saves time, but no letters.

**The index of calls is a cache that is made in idle time.** In the summary's blob it would have kept dead sums alive, or been rewritten by each night. In the batch's blob it could not have a sample's total over several files.
As a layer of its own, with a digest of each sample's members, it needs no generations, no migration and no edit. Layers are joined by reading the pileups again, which spared a merge, and costs up to five readings with very small nights.

`AC` is the sum of a number in each layer's head, unless some of its samples are out of date or the sexes differ in ploidy there. `AN` is the ploidy times the row's samples, or else comes from each sample's covered stretches. So the sums did not have to depend on sexes.

A restore set aside the layers that the lost history had made, and they outlasted an erasure. No backup needs a cache, so its blobs' owner says what they are, and an unused one is unlinked.

Stacked sums were then put into the catalog's model, which found two losses in 10,000 histories. Both came from taking a summary for the property of one version.
The erasure of an expired version took the sums under it, which another expired version needed. And a removal after a restore unlinked sums under a version that only a newer backup knew. Such sums are now set aside.

## What was taken out

Both of these are in "Keep an index of calls, and let old versions do without their sums". A review took them out, since each made an answer depend on a file of the user's.

**Old versions dropped their sums,** and an export waited while they were made again from the batches. That bounded a year's sums to three times the latest.
But the workers needed the job's reference at its old path, and a later release had to read the old options and give the same sums. A version also lost its sites with any batch.
The head's letters are not enough: they lack the windows of samples that have left, and what long deletions, given sites and spellings read. The design [has returned](a-year-of-sums.md), now that the cluster keeps the packed reference.

**A thinly covered window stored only the letters around its reads.** That shrank an exome's sums from 977 MB to 345 MB. But `--alleles` then needed the client's reference at positions where it had not before.
A layer with the reference would save those bytes too.

## Figures

One exome of 420 MB as CRAM, on a reference of 3.2 Gb, with two workers and `--genotypes --deliver changes`:

| | Before | After |
|---|---|---|
| Without a cluster, CPU seconds | 29 | 29 |
| Its first night, CPU seconds | 185 | 82 |
| The index afterwards | | 18 CPU seconds, and 31 MB beside 93 MB of pileups |
| A night without new files, CPU seconds | 25 | 20 |
| That night's sums | 975 MB | 0.3 MB |

The last row is the stack's gain, and the second is that of the blocks. These were measured with letters only around reads. With all letters the sums are as large as before, and the night was not timed again. The targets were 2 times the job without a cluster, and 3 seconds. Both are missed.
I had guessed that copying the sums was most of an empty night. It was a fifth. The rest was not profiled; there are still 1,025 tasks, and a delivery with several steps for each of 1,025 parts.
A one-sample index of an exome is large, probably since most of its windows have one read and still take an entry and a stretch.

20,000 samples at 30× in one window of 3,072 bases, as the mean of five questions:

| | CPU seconds |
|---|---|
| The rows alone, for comparison | 0.05 |
| Carriers under 1%, 4,000 lines | 0.08 |
| Frequencies | 0.09 |
| The same frequencies from the pileups, which `--min-depth 1` forces | 1.30 |
| All carriers, 115,000 lines | 0.39 |

The index took 73 bytes a sample, its name included, beside about 2,000 of pileups. Making it took 2.4 CPU seconds, after a first count of 82.
A gene at 100,000 samples was not measured. Each question still lists all samples' names once in each range, and reads at least one hashed chunk of each layer.

The threads that share a range's sums were tested for equal bytes, and not timed.

## What is left

- Listed indels that are called from several spellings, and windows with over 32 MB of records in a layer, are read from the pileups.
- An index of deep reads keeps every error that has three reads, whatever `--min-alt-fraction` says.
- A first count still makes batches of up to 1,024 files, and an erasure rewrites a whole one. Merges now stop at 512.
