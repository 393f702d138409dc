# Building on last night's output

**The problem.** With [kept pileups](kept-runs.md) a second night reads no old file. But every sample still sends its alleles,
answers at every row, and has its counts copied to a second machine, although last night's output has nearly all of them.

## Why it is exact

An allele gets a row if some one sample has enough reads for it. So the old output, the *base*, has a row for every allele that
an unchanged sample earns, with that sample's exact counts. Only the other samples can bring new rows, and an old row whose
last carrier has left is recognized by its counts. A threshold on the whole cohort breaks this, and such a job has no base.

## What is settled: files or samples

| option | verdict |
|---|---|
| Files. One is settled if none of its samples is touched, and so on through files that have several samples. Their map outputs are kept apart. | Our first plan, not built. A new file's samples are known only when it is mapped, so a map output that was flushed as settled could turn out not to be. And one shared file would touch all of its samples' other files. |
| **Samples.** A stage's map is told which are settled, and tells them by the records' keys. | Chosen. Any map output will do, and no closure is needed. Flushing the settled files apart only saves reading them in the first stage. |
| Adding a new lane's counts to the base's column | Not built. The old lanes would still have to send their alleles, and a removed lane cannot be subtracted. |

What is settled is a belief that can only shrink, as files are mapped. Its digest is part of each broadcast's, so a sample that
turns out to have gained a lane makes the earlier results stale by the rule that a late record does. Giving the base up is the
same change. A new leader needs nothing but the base's name in the plan.

At first that digest was a sum of the labels' hashes, added to the sum for the job's own labels. In one of 10,000 simulated
runs a label left the first sum just as it entered the second, and a stale part was committed. Digests are now combined by hashing.

**A file's identity was not enough.** The first version put the sample sheet among the options that must be equal, so a sheet
that grows every night never had a base. And a file that was adopted on trust can change while the catalog sees nothing: its
old rows would have come from the base and its new ones from the new content. Both are now *premises*, which are hashes that a
split gives beside its labels. The mapper gives one of the names of its read groups, and the worker one of a `ctime` that is not
as listed. A file that gives a premise which it did not give the base has changed.

## Checks

A mistake would be a wrong answer that nobody sees. Answers say whether they are a settled sample's, and the last reduce
compares that with its own list, so that every cell has one source. It also requires that the old rows of the broadcast are
exactly the base's, and that no settled sample earns a new row. A check that fails twice makes the job give its base up.

## Recoding, or sheets

[Compact parts](compact-parts.md) had *sheets*, so that old counts could be copied without being decoded. But a night that also
drops a sample must code every sheet again, the rows that it alone earned must go, and the part would differ from one made from
scratch. Decoding and coding again takes about 35 ns a cell, which for 70 GB of parts is 2,400 core-seconds, and twice that with
the copies. That is six seconds of 800 cores, and less than rendering takes. So the parts are coded afresh, and the sheets are gone.

These are the tasks on one thread of a busy machine, the least of seven runs, for 400 samples in 1.5 GB of which five are new:

| | from scratch | on a base |
|---|---|---|
| first stage's map | 132 ms, 1,920 kB | 8 ms, 26 kB |
| its reduce, and the broadcast to one worker | 65 ms, 4.5 kB | 8 ms, 4.4 kB |
| answers of the new samples | | 19 ms, 28 kB |
| answers of the others | 421 ms, 2,148 kB | 103 ms, 51 kB |
| the last reduce, and the parts | 177 ms, 1,214 kB | 42 ms, the same bytes |

And this is `second-night` with 100 workers and 1.5 GB, in one run each on an overloaded machine. So the bytes count, and the
times hardly do. Without a base the planner chose one stage.

| | `--reuse pileups` | on a base |
|---|---|---|
| shuffle | 63,591 kB | 261 kB |
| broadcast | | 501 kB |
| second copy | 1,288 kB | 196 kB |
| CPU seconds, and seconds to delivery | 13.1, 4.6 | 7.2, 1.9 |

## Waves

We first gave such a job one wave, since it has so little to shuffle. But at full size the new files' maps, the reading of
all old pileups and the last reduces then follow each other. In the simulator the customer's second night took 146 s with
one wave and 131 s with eight, after a first night of 978 s. A small job keeps one wave, as its time goes to transfers. Most
of what is left is the reading of the old pileups, of which about 60% are of windows without a new allele. Nothing skips those.

## The second copy

| option | verdict |
|---|---|
| Every mapper sends its answers to both holders of the base's part | Not built. The answers are tiny, so their cost is the number of transfers, which this doubles. |
| **The reducer passes its input on, in one transfer** | Chosen. It waits until the first part is made, so the second worker can be given the hash, and a blob never has two contents. The first worker renders meanwhile. |

A worker that finishes a task which has been stopped deletes what it made. With a computed copy, that could have been the blob
which an ordinary copy had brought meanwhile, and which the commit counted on. Such a task now only reports its blob.

## The broadcast still has the old rows

Only a worker with new samples needs them. But new files are split among nearly all workers, so the old rows would have to be
sent by partition, as a second kind of broadcast with faults of its own. The broadcast is now the largest item, and has 43 GB in the
simulator at full size, where waves hide much of its time. We did not build it. A worker that has only settled samples
does skip the old rows undecoded.
