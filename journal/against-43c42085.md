# Alternating runs against `43c42085`

Most changes since `43c42085` were timed once, or on a busy machine. Here the two builds take turns on a quiet one, so that a loss of a few percent can show.
[A later page](figures-at-9f91f8c7.md) has the same times beside their targets.

## Method

Each series had a fresh 32-core AMD EPYC virtual machine without AVX-512, which ran one lab at a time and nothing else. Its host had other tenants.
The old build ran a series' benchmarks, then the new one did, and so on for three rounds, with no warm-up. The seed was 48271, which nothing was tuned on.
The new lab drove both programs with `--sluice`, except in `exchange` and `failover`, whose scheduler is a part of the lab.
Cells give the runs in order. Every run that ended had the right answer, no crash, and no more transfers than slots.

## The first series: `801e12f9`

The machine's cores waited 405 s in all for their host during the old build's first round, and 2 to 84 s in the others. So that round's CPU times are high.

| | old, s | new, s | old, CPU s | new, CPU s | old leader, CPU s | new leader, CPU s |
|---|---|---|---|---|---|---|
| `skew --keys words` | 13.20, 13.48, 13.57 | 13.54, 13.58, 12.81 | 11.8, 10.6, 11.2 | 13.3, 11.2, 11.9 | 1.95, 1.66, 1.79 | 1.72, 1.46, 1.51 |
| `skew --keys lists` | 12.22, 12.07, 12.13 | 12.27, 11.95, 12.13 | 12.9, 11.5, 11.9 | 14.1, 10.8, 11.3 | 1.45, 1.25, 1.32 | 1.34, 0.95, 1.01 |
| `skew --keys kmers` | 11.63, 11.73, 11.59 | 11.64, 11.57, 11.68 | 24.0, 21.4, 21.3 | 24.9, 20.5, 23.5 | 2.33, 1.91, 2.03 | 1.99, 1.44, 1.77 |
| `skew --keys site` | 8.45, 9.32, 8.63 | **9.22, 10.07, 10.50** | 6.1, 7.2, 7.0 | 6.6, 7.6, 8.6 | 0.99, 1.20, 1.22 | 0.92, 1.06, 1.18 |
| `spark` | 5.08, 4.27, 4.21 | 3.48, 3.46, 3.65 | 71, 62, 62 | 52, 50, 53 | 1.85, 1.59, 1.53 | 1.26, 1.19, 1.30 |
| `slow-client`, delivered | cut off, 121.12, 121.00 | 26.27, 26.61 | 186, 178 | 171, 197 | 8.18, 8.14 | 6.54, 7.17 |
| `failover --workers 100` | 47.29, 47.54, 46.88 | 47.48, 47.80 | 54, 44, 46 | 40, 44 | 7.76, 6.61, 6.76 | 4.88, 5.61 |
| until its slots are full again | 3.60, 3.75, 3.56 | 3.81, 3.76 | | | | |
| `mixed-ports` | | 20.13, 19.74 | | 6.8, 7.6 | | 0.69, 0.82 |
| the same with equal ports | | 17.10, 17.18 | | | | |
| `racks`, delivered | | 26.18, 26.31 | | 170, 186 | | 7.01, 7.72 |

Our limit of 130 s, which included making the data, cut off the first `slow-client`. The series ran out of time before the new build's third run of the last four benchmarks.
Spark's eight runs of the same count took 36.6, 21.2, 18.7, 18.4, 18.8, 18.2, 18.8 and 19.3 s. Its best used 148 CPU seconds and shuffled 227 MB, where Sluice shuffled 8.4 MB.

## The second series: `f5d1d7a1`

`night` had failed with both builds ever since pileups were kept. Its 99 small jobs take turns at eleven cohorts, so the later ones reused the pileups of the earlier, and the lab refuses such a time.
They now run with `--reuse none`. To save time, `night`, `exchange` and `failover` had 100 workers in place of 400.

| | old, s | new, s | old, CPU s | new, CPU s | old leader, CPU s | new leader, CPU s |
|---|---|---|---|---|---|---|
| `night --workers 100` | 70.22, 70.37, 70.28 | 70.26, 70.50, 70.39 | 161, 174, 160 | 151, 169, 163 | 17.8, 17.8, 17.8 | 16.4, 19.0, 18.0 |
| its large job alone | 50.80, 50.77, 50.65 | 50.82, 50.84, 50.87 | | | | |
| 95% of its small jobs | 13.38, 13.24, 12.57 | 13.32, 13.58, 13.28 | | | | |
| the same when each is alone | 0.90, 0.91, 0.92 | 0.93, 0.92, 0.92 | | | | |
| `exchange --workers 100` | 43.83, 43.34, 43.70 | 43.55, 43.32, 43.63 | 39, 38, 37 | 35, 40, 41 | 6.31, 6.00, 5.85 | 4.51, 5.13, 5.37 |
| the third `slow-client` | | 26.18 | | 170 | | 6.79 |
| the third `failover`; until its slots are full | | 47.51; 3.60 | | 47 | | 5.94 |
| the third `mixed-ports`; with equal ports | | 18.77; 17.15 | | 6.2 | | 0.65 |
| the third `racks` | | 26.18 | | 179 | | 7.50 |

[A later page](figures-at-9f91f8c7.md#look-ups) has the three runs of `look-ups`. Their 99th percentile missed its target each time, though one earlier run with another seed had 0.47 s.
It is high only in the first round of look-ups, and not in the last, which has twice the rate. We have not traced that.

For the map we timed the main kinds of `kernel` and `cram` directly, without samtools beside them, and compared each VCF with the generator's.

```sh
sluice-lab cohort -o c --size 100MB --samples 4 --platform novaseq --seed 48271
for f in c/*.bam; do samtools view -T c/reference.fa -O cram,version=3.0 -o $f.cram $f; done
sluice-lab measure 1 -- sluice run variants --reference c/reference.fa -o out c/*.cram
```

| CPU seconds on one core, unless said | old | new |
|---|---|---|
| NovaSeq, BAM | 1.60, 1.06, 1.04 | 0.75, 0.75, 0.78 |
| NovaSeq, CRAM 3.0 | 1.57, 1.56, 1.54 | 0.81, 0.64, 0.64 |
| NovaSeq, CRAM 3.1 | 1.06, 1.03, 0.97 | 0.71, 0.61, 0.63 |
| HiSeq X, binned, BAM | 0.77, 0.78, 0.78 | 0.61, 0.59, 0.58 |
| HiSeq X, binned, CRAM 3.0 | 1.11, 1.15, 1.08 | 0.75, 0.74, 0.73 |
| HiSeq X, binned, CRAM 3.1 | 1.31, 1.10, 1.07 | 0.62, 0.61, 0.63 |
| unbinned, BAM | 0.68, 0.70, 0.72 | 0.59, 0.58, 0.55 |
| unbinned, CRAM 3.0 | 0.85, 0.82, 0.79 | 0.65, 0.56, 0.56 |
| unbinned, CRAM 3.1 | 0.69, 0.66, 0.67 | 0.51, 0.64, 0.52 |
| HiFi, BAM | 1.02, 0.83, 0.85 | 0.74, 0.76, 0.77 |
| HiFi, CRAM 3.0 | 1.16, 1.21, 1.23 | 0.82, 0.82, 0.91 |
| HiFi, CRAM 3.1 | 0.88, 0.91, 1.03 | 0.56, 0.60, 0.58 |
| nanopore, BAM | 1.01, 1.02, 1.08 | 0.86, 0.88, 0.86 |
| nanopore, CRAM 3.0 | 1.17, 1.19, 1.25 | 0.90, 0.96, 0.93 |
| nanopore, CRAM 3.1 | 1.08, 1.08, 1.25 | 0.87, 0.93, 0.88 |
| 1 GB of BAM, 32 samples | 7.84, 7.43, 7.66 | 5.39, 5.87, 5.36 |
| the same on 16 cores, in seconds | 0.67, 0.68, 0.75 | 0.51, 0.58, 0.54 |
| its peak memory there, in MB | 49, 50, 51 | **82, 82, 81** |
| 200 kB of BAM, in ms: the median of 30, and their range | 15.9; 13.6 to 19.7 | 15.8; 14.3 to 24.5 |

## The third series: `2e5edd43`

Times are until the delivery. The cores waited 25 to 72 s in all for their host in each round.

| | old, s | new, s | old, CPU s | new, CPU s | old leader, CPU s | new leader, CPU s |
|---|---|---|---|---|---|---|
| `congested` | 26.36, 26.29, 26.19 | 26.24, 26.23, 26.15 | 178, 171, 186 | **201, 197, 183** | 7.58, 7.59, 8.31 | 7.77, 7.68, 6.96 |
| `congested-400` | 63.14, 62.91, 63.02 | 64.34, 62.69, 62.51 | 474, 447, 447 | 521, 424, 465 | 38.2, 38.6, 37.3 | 40.2, 32.1, 34.8 |
| `first-night` | 57.42, 54.50, 54.32 | **57.50, 57.74, 54.24** | 272, 266, 263 | **360, 283, 250** | 18.6, 18.5, 17.0 | 21.0, 16.4, 14.5 |
| `second-night --after delivery` | 2.80, 2.89, 2.73 | 3.02, 2.83, 2.91 | 35, 32, 33 | **42, 28, 36** | 1.93, 2.08, 1.89 | 2.29, 1.68, 1.81 |
| the night before it | 27.26, 27.24, 27.15 | 27.71, 27.54, 27.58 | 190, 189, 178 | 224, 182, 188 | | |
| `growing-cohort`: the night on 1,000 | 0.48, 0.53, 0.51 | 0.52, 0.50, 0.45 | 3.7, 4.3, 4.1 | 4.4, 4.0, 3.8 | | |
| their first count | 1.20, 0.83, 0.80 | **1.54, 1.46, 1.55** | 11.3, 12.8, 11.5 | **13.8, 13.3, 14.5** | | |
| their whole VCF | 0.08, 0.11, 0.09 | 0.11, 0.09, 0.09 | 0.16, 0.20, 0.19 | **0.72, 0.65, 0.59** | | |
| the night on 30,000 | 11.58, 11.34, 11.22 | 0.75, 0.77, 0.75 | 151, 156, 145 | 4.1, 4.2, 4.2 | | |
| their first count | 24.99, 27.90, 24.58 | **40.31, 39.60, 39.83** | 568, 599, 563 | 463, 425, 427 | | |
| their whole VCF | 1.13, 0.84, 0.86 | **1.18, 1.14, 1.19** | 23.3, 14.6, 20.7 | 19.9, 19.9, 19.9 | | |

| MB | old, through the switch | new | old, to and from the schedulers | new | old, the leader's peak memory | new |
|---|---|---|---|---|---|---|
| `congested` | 42, 42, 42 | 75, 76, 77 | 13, 13, 13 | 15, 15, 14 | 80, 79, 79 | 94, 93, 93 |
| `congested-400` | 68, 68, 68 | 97, 96, 90 | 73, 83, 73 | 93, 72, 87 | 270, 268, 267 | 302, 292, 312 |
| `first-night` | 41, 41, 41 | 40, 40, 40 | 30, 30, 30 | 35, 35, 35 | 74, 74, 74 | 95, 94, 94 |
| `second-night` | 6.5, 6.3, 6.5 | 7.7, 7.3, 7.6 | 5.3, 5.0, 5.2 | 5.4, 4.7, 5.1 | 73, 71, 72 | 84, 82, 85 |

`big-machines`, `rack-loss`, `congested-loss-late` and `second-night` with a full store were not run in turn.

## What is over 5% slower

- **The first count of a growing cohort** takes 1.6 times as long on 30,000 samples, though it uses a quarter less CPU time. It sends 2.1 GB in place of 0.19, and four slots of 100 Mbit/s need about 40 s for that. The old build has no cohort store to fill.
- **Fetching the whole VCF of those** takes 1.18 s in place of 0.86 s, with the same CPU time. We have not traced that.
- **`first-night`** has a median that is 5.5% higher. Each build took either about 54 s or about 57.5 s, and the old one took 57.1 to 57.7 s [with another seed](figures-after-43c42085.md). Three runs cannot tell the builds apart, and we have not traced the two times.

### One site with many alleles

`skew --keys site` has a median that is 17% higher. We ran eight more pairs on a busy machine and kept the meter's transfers: four with the same seed, and then seeds 48272 to 48275.

| | old | new |
|---|---|---|
| seconds | 8.78, 8.87, 9.24, 9.14; 9.33, 9.15, 8.75, 9.82 | 9.31, 9.83, 9.53, 9.16; 9.40, 9.16, 9.16, 9.42 |
| the shuffle ends at | 5.3 to 6.2 | 5.3 to 6.3 |
| parts | 12 to 17 | 10 to 17 |

There the medians differ by 2%, and the new build was the slower in seven pairs of eight. Both send the same bytes in as many transfers.
The last 3 to 4 s go to copying the few parts that hold the site, through four slots of 62.5 kB/s. The largest of those had 89 to 168 kB in the old build and 70 to 170 kB in the new, and it varies with the same seed.
So a run's time varies by a second.

Another 24 pairs, with seeds 48276 to 48299, showed no loss. The old build's mean was 9.24 s (8.4 to 11.9), and the new one's 9.19 s (8.7 to 10.5). Their medians were 9.01 and 9.10 s.
