# Against 9f91f8c7

## Half-way through the redesigns

Commit b585732d was timed in turn with 9f91f8c7 on a quiet machine of 32 cores, with seed 481903. Every answer was right, and no peak exceeded the slots.
The third run of 9f91f8c7's `growing-cohort` failed its calibration, since the host was busy, and the third of b585732d was disturbed too.

| | 9f91f8c7 | b585732d |
|---|---|---|
| `growing-cohort`, the night on 1,000, seconds | 0.65, 0.68 | 0.86, 0.67, 0.76 |
| Its CPU seconds | 3.4, 3.9 | 5.3, 4.4, 5.8 |
| The night on 30,000, seconds | 3.24, 3.07 | 0.98, 1.12, 1.04 |
| Its CPU seconds | 15.1, 13.8 | 6.2, 6.5, 6.6 |
| The first count of the 30,000, seconds | 72.4, 67.4 | 117.6, 116.1, 119.6 |
| Its metered GB | 2.53, 2.53 | 3.58, 3.64, 3.58 |
| `congested-400`, seconds until delivered; Tm is 49.95 | 64.6, 64.7, 63.7 | 80.5, 80.5, 81.3 |
| Its metered MB | 87, 96, 94 | 124, 120, 124 |
| Its control MB | 239, 301, 196 | 228, 232, 233 |
| Its leader's CPU seconds | 36.8, 39.6, 36.0 | 50.8, 49.5, 52.3 |
| Its peak, of 48 slots | 48, 40, 48 | 39, 38, 42 |

The large night is three times as fast. **The first count takes two thirds longer, and `congested-400` a quarter longer.** Neither has been traced.

Each file's record in the ledger has grown by its sketch and its anchors, and all records pass through one port, which fits the first count. The simulator showed no change for `congested-400`, so it lacks some real cost, which [was found later](hashed-reads-and-samples.md).
A whole run of that benchmark, with its preparation, now takes about 170 s where it took 87 s.

## `congested-400` again

Commit 74d63867 was timed in the same way, with seed 615243. Every answer was right. [The regression](hashed-reads-and-samples.md) is gone, and nothing has been gained.

| | 9f91f8c7 | 74d63867 |
|---|---|---|
| Seconds until delivered; Tm is 49.95 | 64.6, 63.4, 63.9 | 63.5, 63.5, 63.4 |
| Control MB | 173, 307, 412 | 176, 175, 176 |
| The leader's CPU seconds | 37.0, 36.5, 39.6 | 39.7, 36.8, 38.3 |
| All nodes' CPU seconds | 493, 476, 496 | 611, 552, 592 |
| The peak, of 48 slots | 48, 41, 42 | 41, 42, 41 |
| The adoption before it, seconds | 1.4, 0.8, 1.1 | 71.9, 71.7, 71.3 |

The adoption now hashes every copy at the speed of the lab's slowed disks, which it did not before. So the first night on new files takes twice as long in all, unless it is adopted lazily. That is [what reading each copy once needs](control-traffic.md#the-account-again-with-samples-of-reads).

## After the redesigns

These runs had a quiet AMD EPYC of 32 cores, TLS and seed 730211, with no warm-up. The builds took turns, each in its own lab. Every run that ended had the right answer, and no peak exceeded the slots.

### `growing-cohort`

Our limit on the whole session's time cut ebbb1a2e's third run off during its large night, so that build has two runs here and on the genomes.

| | 9f91f8c7 | ebbb1a2e |
|---|---|---|
| The night on 1,000, seconds | 0.68, 0.74, 0.76 | 0.69, 0.76 |
| Its CPU seconds | 4.05, 4.53, 4.65 | 5.50, 6.38 |
| The night on 30,000, seconds | 3.78, 3.41, 3.31 | 0.82, 0.84 |
| Its CPU seconds | 17.6, 16.1, 17.1 | 6.43, 6.48 |
| Its leader's | 1.00, 0.90, 0.96 | 0.40, 0.49 |
| Its metered MB | 9.7, 9.7, 9.6 | 13.0, 13.1 |
| Large ÷ small, in time | 5.56, 4.60, 4.35 | 1.19, 1.11 |
| In CPU | 4.36, 3.54, 3.68 | 1.17, 1.01 |
| The first count of the 1,000, seconds | 2.46, 2.36, 2.63 | 2.89, 2.97 |
| That of the 30,000 | 71.3, 67.4, 70.3 | 53.0, 53.8 |
| Its CPU seconds | 551, 536, 552 | 708, 736 |
| Its metered GB | 2.58, 2.53, 2.58 | 3.34, 3.28 |
| Their whole VCF, seconds | 1.83, 1.37, 1.41 | 1.71, 1.27 |

The first count begins after the adoption, and its bytes and CPU time are counted until the cluster rests. With its cohort at hand, a whole run took 192 and 189 s, against 244 s. That difference lies outside the timed parts, and was not traced.

### Genomes

This is `scripts/time-genomes.py` at its full 3.2 Gb, with `SLUICE_SIMD=avx2`. The seven kinds ran side by side, each on one core. Both builds gave the same rows.

| | File, MB | CPU s, 9f91f8c7 | CPU s, ebbb1a2e | Peak MB, old and new |
|---|---|---|---|---|
| CRAM 3.0, four levels | 281 | 6.08, 6.26, 6.44 | 3.70, 3.79 | 55, 56 |
| CRAM 3.1, four levels | 251 | 5.34, 5.69, 6.24 | 4.69, 4.62 | 64, 73 |
| BAM | 790 | 5.04, 5.15, 5.74 | 5.25, 4.78 | 36, 38 |
| CRAM 3.0, eight levels | 444 | 8.07, 8.47, 8.84 | 4.71, 4.29 | 51, 53 |
| CRAM 3.1, eight levels | 413 | 7.74, 8.51, 9.52 | 6.46, 6.12 | 276, 68 |
| An exome | 291 | 13.32, 13.83, 14.93 | 8.88, 8.69 | 86, 91 |
| The large CRAM | 1,279 | 21.92, 22.08, 23.21 | 17.64, 15.24 | 59, 60 |
| 16 threads on it, times as fast | | 11.3, 11.1, 11.4 | 11.8, 9.7 | 20, 18 for each |

**Every share is worse than [on the busy Intel machine](a-faster-map.md#the-result), and every target is missed.** The processor, the files and the reference's size all differ, and we did not tell those apart. samtools and mosdepth did not end in the two minutes that we gave them.

### `congested` and `rack-loss`

| | 9f91f8c7 | 5571333f |
|---|---|---|
| `congested`, seconds until delivered; Tm is 24.95 | 26.73, 26.78, 26.55 | 26.76, 26.60, 26.47 |
| Control MB | 49, 78, 89 | 43, 43, 43 |
| Metered MB | 80, 79, 76 | 78, 77, 74 |
| The leader's CPU seconds | 8.2, 8.6, 8.5 | 10.3, 9.0, 9.0 |
| The adoption before it, seconds | 1.4, 1.3, 1.5 | 32.4, 32.5, 32.2 |
| `rack-loss`, seconds until delivered | 30.77, 29.96, 30.30 | 30.88, 30.01, 31.69 |
| Over the undisturbed run | 1.138, 1.125, 1.143 | 1.157, 1.124, 1.199 |
| Control MB | 110, 119, 115 | 58, 58, 58 |

### The first version, and Spark

The engine of b0c7098 was built from 08fe61ca, which only mends its lab. `nightly` has 10.3 GB on 400 workers, and Tm is 50 s. The third round failed its calibration for both builds.

| | b0c7098 | 33f73e0a |
|---|---|---|
| Seconds until the commit | 54.46, 54.86 | 54.25, and 70.03 while the host was badly disturbed |
| Three further runs, alone | | 54.25, 53.72, 53.75 |
| Control MB | 71, 70 | 185 to 190 |
| The leader's CPU seconds | 19.6 | 33 to 42 |

In one run of `spark`, 33f73e0a committed in 5.96 s and delivered in 6.07 s. Warm Spark's best of eight took 18.86 s. Two repeats were lost to a disturbed host. 801e12f9 had taken 3.5 to 3.7 s, and 9f91f8c7 was not timed.
On a model of 1.22 GB on a busy host, 9f91f8c7 took 10.9 and 11.3 CPU seconds, and version 8 took 14.7 and 15.2. The search for equal reads hashes every read of a file under 16 MiB. That explains about 1 s of the 2.5 s, and the rest was not traced.

### `look-ups`, `night` and `congested-400`

To fit our time, `look-ups --samples 10000 --look-ups 200` and `night --workers 100 --size 4GB --map-time 20s --small-jobs 40` ran side by side, each held to its own 16 cores with `taskset`. Both are smaller than their defaults.
6cf6bf41's second and third `look-ups` failed their calibration, so its `night` then ran alone. **The host was disturbed in the third round,** which a † marks: its processors were kept waiting for 1,650 s under the old build and 260 s under the new.

| Seconds, unless said | 9f91f8c7 | 6cf6bf41 |
|---|---|---|
| `look-ups`, the median | 0.144, 0.133, 2.6† | 0.079 |
| 95% | 0.324, 0.287, 14.7† | 0.115 |
| 99% | 1.78, 1.41, 18.4† | 0.147 |
| 95% beside a greedy analyst | 0.41, 0.55, 7.2† | 0.21 |
| 99% with a worker killed | 0.25, 0.29, 0.46† | 0.136 |
| Nights that ran meanwhile | 18, 18, 5† | 35 |
| `night`, until delivered; Tm is 19.95 | 23.19, 23.23, 44.9† | 23.78, 23.55, 23.78† |
| Its commit without the small jobs | 21.53, 21.49, 21.67† | 22.30, 21.93, 21.89† |
| 95% of the small jobs | 0.81, 0.74, 35† | 1.38, 1.20, 1.36† |
| The same, each alone | 0.62, 0.61, 0.74† | 0.62, 0.58, 0.61† |
| CPU seconds | 145, 146, 408† | 164, 159, 179† |
| Control MB | 124, 124, 58† | 79, 75, 70† |
| The adoption | 1.8, 1.7, 1.3† | 25.9, 25.7, 25.9† |
| `congested-400` on all cores, until delivered | 88.6† | 67.0† |
| Control MB | 230† | 167† |
| The leader's CPU seconds | 42† | 43† |
| The adoption | 1.3† | 69.6† |

**The small jobs beside a night are slower than they were,** by about 0.5 s at the 95th percentile, and the night itself by 2%. That was not traced.

### The last build, alone

11e0fbfb then had the whole quiet machine, with no old build beside it. These are three runs of `bench questions --no-rivals --exomes 0 --look-ups 200` on one stored cohort of 100,000. Its answers were compared only with each other.

| Seconds | The median under load | 95% | 99% | Alone |
|---|---|---|---|---|
| A gene's rare carriers | 0.092, 0.089, 0.091 | 0.137, 0.135, 0.145 | 0.166, 0.166, 0.163 | 0.065, 0.066, 0.061 |
| The same with cold executors | | | | 0.144, 0.123, 0.149 |
| The same from an exported folder | | | | 0.177 |
| Its frequencies | 0.063, 0.059, 0.065 | 0.123, 0.092, 0.120 | 0.127, 0.120, 0.125 | 0.051, 0.050, 0.051 |
| One allele | 0.223, 0.214, 0.226 | 0.257, 0.265, 0.263 | 0.280, 0.292, 0.278 | 0.186, 0.190, 0.177 |
| The gene's `.pgen` | | | | 0.18, 0.23, 0.24 |
| Its coverage | | | | 1.55, 1.44, 1.57 |

One run of `congested-400` was delivered after 64.27 s, or 1.29 × Tm. It had 167 MB of control traffic, 107 metered MB and a peak of 41 slots. The leader took 40.9 CPU seconds, all nodes 626, and the adoption 70.0 s.

In one run of `look-ups --samples 10000 --look-ups 200`, the median took 0.086 s, 95% took 0.123 s and 99% took 0.138 s, while 40 nights ran. Beside a greedy analyst 95% took 0.138 s, and with a worker killed 99% took 0.176 s.
