# What the mappers of `variants` send

The output of `variants` has a row for each *allele*, a difference from the reference genome, that enough reads support. The row gives
every sample's *depth* there, which is its number of reads at that position. Only the reducer knows whether an allele gets a row.
So a mapper must describe every position of every sample. That description is a *pileup*, and in a plan of one stage
the pileups are what crosses the switch. This entry is about making them small.

All figures are from the synthetic cohort (30×, 150-base reads), on a machine that was busy with other builds.

## The code

A record is one sample in one window of 3,072 bases. It can give counts for each position, or list *events*: where reads start and end,
where one has a base too uncertain to count (a *hole*), and where one has another base than the reference (an *SNV*). A Rice code writes
small numbers, such as the gaps between events, in few bits. We coded the same 8,000 windows of a 383 MB cohort in four ways:

| | bytes a window | µs to code |
|---|---|---|
| reference support as deltas, one byte a position, zstd level 1 | 2,270 | 67 |
| events (starts, ends, holes, SNVs), one byte a cell, zstd level 1 | 2,780 | 90 |
| events as varint gaps and counts, zstd level 1 | 2,192 | 59 |
| **events as Rice-coded gaps, with repeats as a subset** | **1,664** | **36** |
| order-0 entropy of the events' columns | 1,529 | |

The last row is about the least that a code of each column by itself could reach. The zstd rows leave out insertions and deletions (*indels*) and the time to lay out the bytes, which flatters them. A code without tables also suits
unsorted input, where a record may hold a single read. An arithmetic coder could save about 8%; we did not try one.

The surprise was where the bytes go. We had designed for read starts and ends, and code a read of the usual length as
one event for that reason; they come to 436 bytes. Bases below the quality threshold take 1,152, and SNVs 57. The
shuffle is mostly a record of where the sequencer was unsure, which is noise and will not compress.

The result is 0.035 bytes for each byte of sorted BAM. Half of the reads, shuffled by name, gave 0.068.

## The cost

383 MB in 8 files, the whole local job, three runs:

| | CPU seconds |
|---|---|
| `bgzip -t` | 2.40, 2.20, 2.21 |
| `variants`, one thread | 4.05, 3.00, 3.00 |
| `samtools mpileup` (once) | 23.2 |

With 16 threads the wall time fell by 11.9, 11.0 and 9.5 times. Inflate and its checksum are 47% of the profile on a
cohort of 300 samples, and decoding and formatting at the reducer about 7%. The comparison with the reference uses only SSE2, which
needs no detection; wider vectors were not tried, as the target was met. Reads shuffled by name cost 2.4 times
`bgzip -t`.

Sorting short logs rather than tallying them was no faster when the limit was raised from 128 events to 512.

## What was left to save

The race with Spark is bound by these bytes, so we later measured each column of three samples against its entropy:

| bytes a window | holes | whole reads | other ends | SNVs |
|---|---|---|---|---|
| coded | 1,270 | 356 | 157 | 65 |
| order-0 entropy | 1,167 | 347 | 144 | 59 |
| entropy given the holes' recent rate on that strand | 1,142 | | | |

We had blamed the Rice codes, but more than half of the holes' loss was in the Golomb codes of counts over one, which spend a whole bit on
"exactly two". Listing the counts over two as a further subset, and so on, took a cohort's map output from 18.32 MB to 17.85,
2.5% less, for about the same CPU. What remains is about 4% to the order-0 entropy, and would need tables or an arithmetic coder. We left it.

## Deflating the parts

Parts are copied through the switch after everything else, so their size is on the critical path. For 4.2 MB of VCF:

| libdeflate level | 1 | 2 | 4 | **6** | 7 | 9 | 10 |
|---|---|---|---|---|---|---|---|
| kB | 1,166 | 1,042 | 927 | **874** | 863 | 857 | 784 |
| ms, from a profile | 22 | 34 | 43 | **64** | 88 | 204 | 738 |

We began with level 2, thinking of the reducer's CPU. But that is spread over many machines, and the switch is shared.

## A record that grew with the depth

At first a pileup held all of its indels. 1.5 million reads on one spot, each with a random 12-base insertion, took
196 MiB under a budget of 64. Now an insertion of over 3 bases or a deletion of over 32 is a record of its own, which
the engine can spill: 53 MiB, and under 1% more bytes on the cohort. With the same budget and a 2.4 GB reference, 1.5
million reads on one spot took 22 MiB, and scattered over the genome 41. With 20,000 samples in one window they took
68 MiB; see [crowded windows](crowded-windows.md).
