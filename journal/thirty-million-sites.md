# Thirty million known sites

## The problem

`--sites` was parsed into the job's options. Every executor held all of it, and the options could take 8 MiB. So a million sites were refused with
`--only-sites`, where an imputation panel has about thirty million. IDs were dropped, BCF was called damaged text, and one change of two bases failed the job.

## What we chose

The client sorts the list with the engine's own sorter, in 96 MiB, and packs it into blocks of about 4,096 sites with an index. A task unpacks the blocks of its range, and
each thread keeps the last one. Up to 1 MiB, the packed list is in the options. A longer one goes the reference's way, as an on-demand file. It is uploaded before the
submission, because no worker can have it and `sluice submit` does not stay.

| Not chosen, and not built | Why |
|---|---|
| Larger options | Each executor would hold over a gigabyte. |
| Sending each reducer only its range | Partitions are divided and moved while the job runs, and mappers need the sites to forecast rows. The whole file costs 228 MB for each worker, once. |
| Exact regions for `--only-sites`, read from the file | With a site every hundred bases, most reads touch one. Above a million regions the job therefore skips no reads, and so shares the whole genome's pileups and store. |
| Looking IDs up at delivery | A part could no longer be rendered alone. They are stored with the rows. |

A trial of the plans covers the keys between the ends of a few kilobytes of records. With sparse reads that can be the whole list, so the job now tells the trial where to end.

## Measured

`scripts/make-panel.py FOLDER 30000000` makes 3 Gb of genome, the panel and 300,000 reads. The jobs had `--only-sites --keep-ids`. Each figure is one run on a machine whose 32 cores had a load of over 100,
so the CPU time says more than the seconds.

| | seconds | CPU seconds | peak memory |
|---|---|---|---|
| checking and packing the BCF, the first time | 148 | 26 | 101 MB |
| one machine, 8 threads, from the gzipped VCF, the first time | 148 | 95 | 165 MB |
| the same, with the packed list in the cache | 56 | 70 | 134 MB |
| 4 workers of 2 threads, which had yet to pack the reference | 225 | | 86 MB in the largest process that was left |
| the same, once they had | 77 | | |
| a new cohort store, with `--deliver changes` | 57 | | |

The first five columns equal the panel's. The first cluster run's text equals one machine's, and the store's sites equal its first eight columns.

Packing takes 0.85 µs a site, all but the inflating on one thread. Parsing and sorting on all threads could shorten that, but it happens once for each list.
We did not measure by itself what inflating on all threads gains. It is meant for real panels, whose lines are mostly `INFO` and genotypes.

## What failed

The first version left the hash of a list's content at zero. A cached block then served the next job's list, and a base was taken for another list's. Every test of the feature passed, since none gave one process two lists.
The plain model found it in its first run.
