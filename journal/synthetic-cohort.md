# A made-up cohort that does not flatter the engine

## The problem

The lab needs 10 GB of fresh reads for each seed, and the right answer for them. Real cohorts cannot be shipped.
Data that is too clean would hide three costs: inflating (constant qualities compress to nothing), counting (no
errors, no low qualities, no clips) and shuffling (depths that never vary code to a few bits).

## What it has

| | |
|---|---|
| Variants | human diversity, 0.001 a base; the neutral 1/f spectrum; 13% indels of 1 to 31 bases |
| Samples | 30× on average, log-normal with a deviation of 22%; four read groups each |
| Depth | Poisson, ±20% from one window of 250 bases to the next; four hot sites at 30 to 100 times the depth |
| Reads | pairs of 150 bases; 8% duplicates, 4% soft-clipped, low `MAPQ` in repeats; a few unmapped, secondary, supplementary or failed; Illumina names; `MD NM AS XS MQ RG` |
| Qualities | eight bins, worse late in a read and after a bad base; a base is wrong as often as its quality says |
| Files | libdeflate at its default level, blocks cut as htslib cuts them, `M5` in the header |

Measured on one file: 83 bytes a read, inflating 4.3 times; 4.3% of bases under quality 13; 0.55% mismatches by
`samtools stats`. samtools rewrites the file 1.5% smaller, and `samtools calmd` corrects no tag.

The nightly cohort of seed 1 is 9.96 GB in 6,527 files: 400 samples of 15 to 42 MB on 1.5 million bases. Its 11,131
alleles include 1,385 indels; 1,577 are in one sample and 4,452 in a tenth or more; the deepest site has 2,019 reads
in one sample. It takes 34 s on 32 cores (850 s of CPU, on a machine that others were using).

## The answer

A run of the engine on one machine would be the easy reference, but it shares the kernel and the formats with what
it checks. samtools is independent, but far too slow for every run. So the generator counts each read as it makes
it, base by base into a dense array, and the check compares every cell and sum of the VCF. That count was itself
compared with a table derived from `samtools mpileup` on 19 MB in 16 files: all 3,862 entries were identical. A test
repeats the comparison for depths.

## Where it is still kinder than real data

- The reference is random. No read is misaligned, errors do not cluster at motifs, and indels need no left-alignment.
- Variants are drawn independently: there is no linkage and there are no relatives.
- A sample is 25 MB and not 50 GB, so per-file and per-split costs weigh far more than at the customer's.

## A wrong guess

The first gigabyte took 14 s, which looked like poor use of the cores. The same command then took 3.3 s
on disk and 3.8 s in memory. The cause was not found; it was the first large run on a fresh virtual machine.
