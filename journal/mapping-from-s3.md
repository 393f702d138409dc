# Mapping from S3

**The problem.** At 40 ms a request, mapping from S3 [took about twice a disk's time](cohort-in-a-folder.md#what-it-costs). The target is 1.2. A log of each request's start showed three kinds of wait.

| Wait | Cause | Change |
|---|---|---|
| Each split of a cluster's job waits 45 ms for its first bytes. | Splits of an object were meant to have 32 MB, but had 7. The leader lists the input in pieces of 8 MB, and pilots and waves cut those further. | All three now yield to an object's least size, except for the pilots of a weighted sample. |
| `cohort add` and a run on one machine downloaded everything before they mapped. | The map wanted whole files, and `add` wanted their hashes. A run also synced each copy. | A copy can be read while it is made. Each piece is fetched once, by whichever thread first needs it. |
| A listing takes five requests in turn, or 0.21 s. | They show that no delivery is changing the prefix. | None. |

The hashes decide which of an `add`'s files are new, and whose reads are withheld. So it first maps under made-up hashes, and records nothing. It keeps that map only if the true hashes
give the same files, sheet and rules. Smaller rounds that overlap would need no guess, but would leave more batches, and gain nothing for one large file.

## The result

**The target is still missed on small input.** These are release builds on 376 MB of BAM in eight files, with two threads, on a busy machine. The server was a small script that waits 40 ms and gives 80 MB/s for each request.
Each figure is the median of three runs, but the old cluster's has two. Trust the counts, and take the seconds as rough.

| | Before | After | From a disk |
|---|---|---|---|
| A job on two workers | 3.2 and 3.8 s; about 55 splits, 585 requests, 1.01 times the bytes | 2.6 s (2.2 to 2.9); 13 splits, 305 requests, 1.00 times | 1.1 to 2.1 s |
| A run on one machine | 1.94 s (1.92 to 1.99) | 1.77 s (1.67 to 1.81) | 1.0 to 1.2 s |
| `cohort add` | 1.57 s (1.50 to 1.59) | 1.39 s (1.28 to 1.48) | 0.9 to 1.3 s |

On 1.2 GB in two files, the cluster's requests fell from 1,710 to 809. Its times there varied more than the builds differ.

What remains is nearly all fixed. A cluster's job makes eight requests in turn before its first split, which take 0.37 s. An `add` makes six and then waits 90 ms for its first piece.
A run on one machine lists its objects twice, and so makes ten. Each further split of a cluster still waits once, which is about a tenth of the time of 32 MB of BAM.

## What failed, and what was not tried

- Lifting only the limits of waves and pilots left 56 stretches of 7 MB, since the pieces still cut them.
- Reading an object's end marker in the request that tests its key saved nothing, since the header is read between the two. It is in "Keep the splits of an object large", and was taken out.
- A split may now run beyond its wave. What that costs a job of many small objects behind a congested switch has not been measured.
- A worker could fetch the start of a slice that waits in its queue. One with fewer than four threads has no such slice.
