# Two regressions of version 8

The manual had two figures that had got worse, and neither had been traced. Both builds of each pair ran in turn on 32 cores that ran nothing else, with seed 730211. Every answer was right.

## The job that we compare with Spark

`bench spark` ran without Spark's half, under `perf record` at 200 samples a second.

| | 801e12f9 | 2a6f7c76 |
|---|---|---|
| Committed, s | 3.63, 3.25, 3.40 | 4.86, 4.51, 4.56 |
| The maps had ended, s | 3.03, 2.80, 2.92 | 4.13, 4.01, 4.01 |
| CPU seconds | 51, 48, 48 | 70, 67, 67 |

So the single run of 6.0 s overstated it, and all of the loss is in the maps. The profile has three new items, which all came with checks against wrong answers.

| CPU seconds, with the adoption | |
|---|---|
| Hashing the k-mers by which [copies of reads](same-reads-twice.md) are found | 5.4 |
| Tallying them | 1.0 to 1.1 |
| BLAKE3, for the adoption's hashes and for checking each chunk that a map reads | 4.8 |

The benchmark's files have 10 MB. A file of under 16 MiB has no limit on its anchors' ranks at first, so each of its splits hashes every k-mer with `GC` in its middle until its tallies are full.
A larger file is searched only for `CAGCTG`. A limit for small files too would win back up to 6 s, but a panel has too few distinct k-mers for one that follows from its size, and its copies would be missed. We left it.

These three explain about 11 of the 19 s. Inflating took no longer. The rest was not traced.

## Small jobs beside a night

This was `bench night --workers 50 --size 1GB --map-time 10s --small-jobs 30`, which is smaller than the run that showed the loss.

| Seconds | 9f91f8c7 | 2a6f7c76 |
|---|---|---|
| 95% of the small jobs | 2.33, 2.31, 2.29 | 2.32, 2.28, 2.34 |
| The twelfth slowest of the 30 | 0.64, 0.63, 0.59 | 0.68, 0.94, 0.77 |
| The maps of job 15, of 32 MB | 0.48, 0.66, 0.59 | 0.86, 0.90, 0.97 |
| The night's commit | 12.9, 13.0, 12.9 | 13.8, 13.5, 13.7 |

At this size the slowest wait for the switch or for the first workers, and have not changed. The middle ones lose up to 0.3 s, mostly before their maps end, though the largest three alone map as fast as before.
So they seem to wait longer for a thread that the night has. **The cause was not found.**
