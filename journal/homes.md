# The homes of a cohort store's ranges

## The problem

A range of a cohort store can be read only on a worker that has all of its blobs. The cluster knew how to keep three copies of each blob somewhere, and after a few repairs no worker would have had a whole range.
It also went over every blob after each commit, and whenever a job ended. A store of a million files has 1,000 batches in 1,024 ranges, which is a million blobs.

The least work is one look at each range for a new batch, and one at each lost copy for a repair. The least traffic is each blob once for each further copy.

## What was built

Each range has homes, and its blobs converge on them. The leader counts how many of a range's blobs each worker holds, so a range that is in order costs three comparisons. What a worker lacks is found from the newest batch backwards,
and the search ends when the count is reached.

These figures are from a busy machine and a build with little optimization. The real cluster code had 256 workers in eight racks and 1,024,000 blobs, with workers that obey at once. The two ignored tests whose names have `million` print them.

| | the leader's time | its longest step |
|---|---|---|
| Choosing the homes of a new store | 47 ms | 47 ms |
| Committing one more batch, and ordering its third copies | 35 ms | 2.7 ms |
| Counting the copies for `sluice data ls` meanwhile | 1.9 ms | 1.9 ms |
| Ordering the repair of a lost rack, some 384,000 copies | 8.3 s | 19 ms |
| Beginning a term | 0.76 s | 0.76 s |
| Finding which 500 of a million files lack a member | 14 µs | |
| Making a store for those files | 77 ms | 77 ms |

Only the start of a term goes over all blobs, and a worker's return over its own. The table of blobs doubles now and then, which took up to 39 ms.

## Choices

These were settled by argument. Only the chosen ones were built.

**Homes follow the data.** They are the fit workers that have most of a range, and a move names its target apart until that has caught up. Had a move simply replaced a home, a new night would have been sent to a worker that cannot
read the range, and the leader could not have told a move from a repair that a returning worker makes needless.

**The log records homes, not holders.** A list of holders for each blob would have doubled a store's metadata, and a repair would have written it all again. A new leader believes that a worker which had any of a range has all of it, until that worker says
what it holds. It errs only towards waiting.

**Jobs pin nothing.** A pin would cost each night a round through the log, and every path that ends a job would have to undo it. Instead, what a store lets go of stays until all jobs that were accepted before have ended. A long job so delays an erasure.

**A job's blob ids are a run of its own.** The catalog remembers 50,000 runs of removed ids for workers that are down. A store's scattered ids would have used those up within weeks. With one run for each job, the store can also remember whose
records every earlier blob had, and an erasure reaches exactly those in the trash. Emptying the store's whole trash at each erasure would have been simpler, but would have taken unrelated batches from a log that is rolled back.

**Room is a share of what other data leave,** so one limit also keeps stores from starving uploads. Third copies are kept only while they fit. With two copies by default, two machines lost together could have cost a range, which every version needs.

## Sets

Homes were first chosen apart for each range, so nearly every range had a set of its own, and in a large cluster almost any few machines that were lost together took one with them.
A new store now deals its ranges to few sets, each in three racks. A move takes the range in the rarest set, and gives up no rack without need. The real cluster code gave these counts, with workers that obey at once:

| workers | ranges | sets at first | after 24 workers were lost and replaced |
|---|---|---|---|
| 24 | 96 | 8 | 52 |
| 64 | 256 | 31 | 129 |
| 256 | 1,024 | 94 | 167 |

So the sets wear: a repair spreads a lost worker's ranges over many, and its successor does not get all of them back. At first nothing regrouped them, since that would copy data that are safe. [They now are regrouped](which-copies-count.md#sets-of-homes).

A home that put off a move until its rarer sets had gone left the loads uneven, and the store restless. The rarer range now goes at once in the other's place.

## What failed

- The store's blobs were first in a tree, so that no step would have to grow a table. Searching it was the largest item of the profile. A table of boxes grows quickly enough.
- The first rule for moves compared only two workers. One that was below its share gave ranges away, and was then sent others. And a rack that returned was sent new ranges while it gave up those that it still had: losing it and getting it back
  moved 111 blobs where 72 were lost. Now only a worker above the mean gives, and one that returns first takes back what it holds.
- Nothing reports that a disk has filled up, so its ranges stayed. All ranges are now looked at every 30 s.
- A job that was stopped just after proposing its batch would have had the blobs swept before the commit. The sweep now spares whatever a proposal names.
- `torture --biobanks` left blobs on the disks in two of its first three runs. A cold start had set an unfinished job's blobs aside. An erasure then named them, so a purge passed them over, but the sweep was not told to look again.
- That test at first expected every sample to be new once all outputs were removed. But the head still knows the last job, so the test was wrong. It now also checks which job `changes.tsv` names, and demands the samples that are new since that one.
- It found a download of a version that failed while two homes were paused and the third one's disk was full. Such a download now waits for another holder.
- The selections that workers make for a download went to the trash, with erased samples in them. They now have ids of their own, by which any leader deletes them.
- A night whose batch had lost every copy waited for it, although the store had given it up. It now takes those files in again.

## Not solved

An erasure deletes the batch that an earlier backup names, and so costs that backup its versions, even those without the erased sample. The rewritten batch is on the workers, set aside, but nothing in it says which store and range it is of.
The restored store gives the batch up, and takes its files in again.
