# Alternating runs against `43c42085`

Most changes since `43c42085` were timed once, or on a busy machine. Here the two builds take turns on a quiet one, so that a loss of a few percent can show.
[Performance](../docs/reference/performance.md) has the same times beside their targets.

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

## What is over 5% slower

### One site with many alleles

`skew --keys site` has a median that is 17% higher. We ran eight more pairs on a busy machine and kept the meter's transfers: four with the same seed, and then seeds 48272 to 48275.

| | old | new |
|---|---|---|
| seconds | 8.78, 8.87, 9.24, 9.14; 9.33, 9.15, 8.75, 9.82 | 9.31, 9.83, 9.53, 9.16; 9.40, 9.16, 9.16, 9.42 |
| the shuffle ends at | 5.3 to 6.2 | 5.3 to 6.3 |
| parts | 12 to 17 | 10 to 17 |

There the medians differ by 2%, and the new build was the slower in seven pairs of eight. Both send the same bytes in as many transfers.
The last 3 to 4 s go to copying the few parts that hold the site, through four slots of 62.5 kB/s. The largest of those had 89 to 168 kB in the old build and 70 to 170 kB in the new, and it varies with the same seed.
So a run's time varies by a second. These runs neither show a cause in the new build nor rule one out.
