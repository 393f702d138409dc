# A Spark worth racing

It is easy to beat a careless Spark job, and it shows nothing. `spark/rival` is meant to be what a skilled user would
write, and `sluice-lab bench spark` settles every doubt in its favour.

## What it does

- It reads with htsjdk and the native inflater that GATK uses, with validation off, and does not decode a read's tags.
- Each host has one task, with an even share of the bytes on its own disk.
- Reads are combined into a pile for each window and sample. A pile records only where reads begin and end and the bases
  that are poor or differ, as columns of small gaps, under Kryo and zstd.
- Ranges of windows are known ahead, so there is no pass to sample them. Reducers write BGZF at the fastest level.
- It makes no index and no second copy, and checks nothing. Sluice does all three within its time.
- The application stays up and runs the job eight times; its best run counts. Sluice runs once. The driver and the
  master have no CPU limit, and their traffic is not shaped.

Its answer is checked against the cohort's, row by row, in every run.

## Figures

32 workers of half a core, 4 slots of 50 Mbit/s, 4.94 GB in 200 samples, plain text, seed 1. **The host was busy**, with
a load of 30 to 70 on 32 cores, which slows mapping on both sides.

| | Sluice | Spark, best of the seven capped runs below |
|---|---|---|
| wall time | 8.8 s | 18.1 s |
| mapping done at | 3.5 s | 7.9 s |
| CPU time | 63 s | 150 s |
| bytes shuffled | 166 MB | 220 MB |
| the shuffle lasts | 7.5 s, beside the mapping | 9.6 s, after it |

That is 2.05 times, which is no safe margin over two. Of the 9.2 s between them, 7.9 s is Spark's map stage, during which
its switch stands idle and ours does not. Both move their bytes at much the same rate, near what the switch carries, and
Sluice is bound by that: its bytes alone need 6.7 s. So more lead must come from fewer bytes, not from a faster kernel.

## What was tried

| `spark.reducer.maxReqsInFlight` | from the end of mapping to the end of the job |
|---|---|
| unlimited, the default | 59 s, 56 s |
| 1 | 12.7 s (cold), 10.8, 10.8, 10.0 |
| 2 | 10.4 s, 10.1 |
| 3 | 11.1 s |

With the default, up to 992 connections meet in a core of 96 kB, and the job takes 65 s. It would have been a fine
figure to quote, but one setting cures it, so the benchmark sets it to 1.

zstd at levels 3 and 9 changed the bytes by 2% or less from level 1, on 100 MB.

Not tried: caching the piles, finding the alleles first, and shuffling counts at those sites alone. That is another
algorithm, which would send far less under either engine.

## Wrong guesses

- The first full run had Spark shuffle 220 MB in 2.4 s, through a core of 25 MB/s. Both engines shared one lab, and
  checking Sluice's answer had lifted its limits. Spark now gets a lab of its own, and the benchmark fails if the meter
  sees more than the core can carry.
- Three runs were to be enough warm-up. On half a core the CPU time of a run went 359, 202, 168, 162, 161, 150, 138 s.
