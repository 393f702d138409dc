# The figures of `43c42085`, and single runs after it

These were our published figures while the cohort store was built. "Now" below means the time of each measurement.
[Alternating runs](against-43c42085.md) have replaced them.

## The nightly jobs

These are three runs each of commit `43c42085` on a quiet 32-core AMD EPYC, with seed 90417. The workers have mixed speeds, and the input
lies on them. Every answer was right, and no run had more transfers than slots.

| Benchmark | Counts the variants of | Seconds | Median | Target |
|---|---|---|---|---|
| `congested` | 400 samples, 10 GB, on 100 workers that start one after another, with 12 slots of 5 Mbit/s. Tm is 24.95 s. | 26.5, 26.5, 27.6 | 1.06 × Tm | 1.12 |
| `congested-400` | 1,200 samples, 10 GB, on 400 workers, with 48 slots of 0.6 Mbit/s. Tm is 49.95 s. | 63.3, 63.9, 64.8 | 1.28 × Tm | 1.40 |
| `first-night` | `congested`'s files, when the cluster has never seen them. | 57.1, 57.6, 57.7 | 2.31 × Tm | 1.5, **missed** |
| `second-night` | the same cohort with 2% new samples, on ports of 20 Mbit/s. | 2.8, 2.9, 2.9 | 0.105 × the night before | 0.25 |

A first night reads both copies of each file before it commits, so it cannot take less than 2 × Tm. A second night without a cohort store still reads every kept pileup.

These are single runs of `dae95ccb` on the same kind of machine, with seed 73019, and two of `congested`. Every answer was right.

| Benchmark | Seconds | ÷ Tm | Target | The leader's CPU seconds | MB to and from the schedulers |
|---|---|---|---|---|---|
| `congested` | 26.7, 26.8 | 1.07 | no slower | 6.2, 7.1 | 14, 15 |
| `congested-400` | 61.8 | 1.24 | 1.22, **missed** | 32, from 37; the target of 12 is **missed** | 72, from 83; the target of 35 is **missed** |
| `racks`: `congested` in five racks, whose uplinks stayed within their three slots | 26.2 | 1.05 | 1.12 | 7.0 | 16 |
| `big-machines`: 4 GB of shared storage on 100 workers of 64 threads. Tm is 20 s. | 22.5, from 23.5 | 1.12 | 1.06, **missed** | 3.8, from 16; the target of 3 is **missed** | 10, from 29 |
| `second-night` | 3.2 | | no slower, **missed** | 2.1 | 6 |

At `83f6d4b2`, `mixed-ports` took 1.17 times as long as with equal ports, against a target of 1.3. `congested` now sends 64 MB through the switch in place of 43, since [spare copies](spare-runs.md) use its idle slots.

## A night on a growing cohort

These are two alternating runs of `growing-cohort` on a quiet 32-core AMD EPYC. The night brings 100 new samples, a top-up lane and a withdrawal.
`43c42085` delivers nothing in it, and `e22f00f4` delivers the changes.

| | `43c42085` | `e22f00f4` |
|---|---|---|
| The night on 1,000 samples, in seconds; in CPU seconds | 0.42, 0.50; 3.5, 4.2 | 0.39, 0.43; 3.4, 3.5 |
| The night on 30,000 | 10.2, 10.6; 133, 134 | 0.64, 0.67; 3.8, 3.7 |
| MB that it sends through the switch | 1.8, 1.7 | 32, 32 |
| The first count of the 30,000, in seconds; in MB | 22, 24; 183, 183 | 40, 38; 2,129, 2,081 |
| Fetching their whole VCF, in seconds; in CPU seconds | 0.79, 0.76; 19.5, 19.0 | 1.09, 1.03; 18.8, 18.0 |

After the 365 nights of `ageing-cohort`, a night took 1.11 times the CPU time of the first ones, and 1.32 times as long. Look-ups and the whole VCF cost what they do in a new store.
That is [one run on a busy machine](cohort-store.md#ageing). With [a million tiny files](cohort-store.md#a-million-files) of 250,000 samples, a night took 18 to 37 s there.

## Look-ups

The first table is one run of `look-ups` at `83f6d4b2`, and the second one at `62b0ff0d`, on a quiet 32-core AMD EPYC. The output has 30,000 samples and about 3,000 rows. Every answer was right.

| While nights run | Target | Measured |
|---|---|---|
| 95% of 400 look-ups, at 8 a second | 0.5 s | 0.36 s |
| 99% of them | 1 s | 0.47 s |
| 95% of the next 100, beside a greedy analyst | | 0.81 s |
| 99% of 200 more, at 16 a second, with a worker killed | 2 s | 0.70 s |

| On the idle cluster, in seconds | `sluice fetch` | bcftools 1.16, on the delivered VCF |
|---|---|---|
| 150 bases of all samples | 0.29 | 0.53 |
| their carriers | 0.21 | 0.72 |
| an allele without a row | 0.21 | cannot tell |
| one sample | 0.09 | 18 |
| all sites | 0.07 | 19 |
| all frequencies | 0.47 | 26 |
| what is new | 0.05 | 39 |

bcftools was given no further threads, and Sluice had 16 workers. An Arrow table in Python takes 13 to 50 ms longer than the command's text.

## The map

This is the CPU time of a whole job on one core of that processor, which has AVX2 and no AVX-512, at `e8f78b42` as a share of that at `43c42085`. Each is a ratio of the
medians of three alternating runs, on 100 MB of generated BAM or its CRAM. Most **miss** their targets: 0.62 for short-read BAM, 0.5 for short-read CRAM and 0.7 for long reads.

| Reads | BAM | CRAM 3.0 | CRAM 3.1 |
|---|---|---|---|
| NovaSeq | 0.73 | 0.41 | 0.61 |
| HiSeq X, binned | 0.79 | 0.65 | 0.54 |
| unbinned | 0.80 | 0.75 | 0.78 |
| HiFi | 0.84 | 0.69 | 0.63 |
| nanopore | 0.83 | 0.79 | 0.79 |

A file of 200 kB takes 20.1 ms in place of 17.5 (`83f6d4b2`, medians of 30).

## A lost worker, and a shared switch

These are variants of `congested`, with one run for each seed on a quiet 32-core machine. The last two were measured at `5df8c90`.

| | Seconds | Ratio | Target |
|---|---|---|---|
| `congested-loss-late`: a fast worker that also reduces is destroyed when 98% is mapped; seeds 54021 and 54022 | 29.1, 29.6 | 1.072, 1.097 × the undisturbed 27.1 and 27.0 s | 1.05, **missed** |
| `rack-loss`: one of five racks is destroyed when 95% is mapped; seeds 54021 to 54023 | 37.6, 35.7, 33.7 | 1.37, 1.29, 1.27 × the undisturbed 27.4, 27.7 and 26.5 s | 1.2, **missed** |
| `--control-through-switch`: the schedulers' messages share the switch with the data; seed 301 | 27.0 | 1.08 × Tm | |
| `--storage-behind-switch`: the delivery [takes slots](../docs/operate/network.md#storage-behind-the-switch), though the lab does not slow its bytes; seed 301 | 26.9 | 1.08 × Tm | |
