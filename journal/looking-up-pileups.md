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

Milliseconds on one thread, by the example `time_tasks` of `cdbdc1d`: the least of ten runs on a busy machine, before → after.

| input | first stage's map | its reduce | answers | pileups' bytes |
|---|---|---|---|---|
| 160 samples as delivered, 408 MB, 50 workers | 34 → 34 | 22 → 14 | 184 → 88 | +4.3% |
| 8 samples, 228 MB | 14 → 17 | 10 → 4 | 70 → 32 | +1.0% |
| one sample at 5× on 48 Mb | 51 → 24 | 48 → 19 | 82 → 44 | +4.8% |
| 30 exomes | 25 → 21 | 9 → 5 | 69 → 63 | +2.7% |
| 20 samples of nanopore reads | 102 → 99 | 68 → 5 | 81 → 81 | +1.2% |

**We had aimed for four times as fast.** Coding the answers was a sixth of the old time and is unchanged. Of the
rest, the holes and the ends of reads now take about the same. Exomes and nanopore reads gain little, because their
columns are too deep for the new code, or their time goes to indels.
