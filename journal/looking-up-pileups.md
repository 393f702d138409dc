# Answering without decoding

**The problem.** The second stage's map follows the last map of its wave, so its time is added to the job's. It
decoded every pileup whole, to read 1 or 2% of its positions. Two thirds of a pileup are holes: bases of low quality.

| option | verdict |
|---|---|
| An index of blocks in each column | Not built. By arithmetic it adds 2% to the bytes, and a lookup still decodes about 40 holes. |
| Skip Rice codes a word at a time | Not built. The low bits of all skipped gaps must be added up. |
| **The code of Elias and Fano for long columns** | Chosen (`pileup/multiset.rs`). Counting the zeros of whole words finds any cell, with no index. |

A cell is listed as often as it counts, so deep columns would grow with the depth. Those keep the old code, as do short
ones. The ends of reads are still gone through one by one, since at this density a site has only a dozen. Each is added
to the next site by a table, with no branch and no column in between (`pileup/lookup.rs`).

**What each window costs a worker.** On a large cluster a worker has a few samples, so what it pays once for each window
matters as much. It read the reference afresh for each, and decoded the broadcast even where it had no pileup. Both
have stopped.

**The first stage's reduce** spent nearly all of its time on errors that one read shows. A list now has those last. If a
sample comes in fewer pieces than `--min-alt-reads`, they cannot make a row by themselves, and the reducer reads them
only if another allele falls short. That costs no bytes. We did not reduce the input as it arrives: a piece may be
withdrawn after a fault, and the lists of a sample in three lanes must be kept until the last has come anyway.

Milliseconds on one thread, by the example `time_tasks`, before → after. The first three rows are medians of three
alternating runs on a quiet 32-core machine. The last two are the least of ten runs on a busy one.

| input | first stage's map | its reduce | answers | reduce in one stage | pileups' bytes |
|---|---|---|---|---|---|
| 160 samples as delivered, 400 MB, 50 workers | 41 → 41 | 26 → 16 | 216 → 123 | 333 → 101 | +4.4% |
| one sample at 30× on 36 Mb | 64 → 67 | 62 → 22 | 228 → 137 | 242 → 140 | −2.1% |
| the same, unsorted | 86 → 66 | 64 → 23 | 604 → 131 | 632 → 139 | −16% |
| 30 exomes | 25 → 21 | 9 → 5 | 69 → 63 | | +2.7% |
| 20 samples of nanopore reads | 102 → 99 | 68 → 5 | 81 → 81 | | +1.2% |

The first row's maps took 2.79 s before and 2.76 after, and the second's 3.72 and 3.87.

**We had aimed for four times as fast, and answers are 1.7 times.** Coding them was a sixth of the old time and is
unchanged. Of the rest, the holes and the ends of reads now take about the same. Exomes and nanopore reads gain little, because their
columns are too deep for the new code, or their time goes to indels.
