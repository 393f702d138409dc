# The figures at 9f91f8c7

This was the performance page of version 7. [The present one](../docs/reference/performance.md) has only later figures.

We time a job from its submission until its output is delivered, and compare that with *Tm*: the time that the mapping alone needs,
given the workers' speeds, their starts and the files that each one holds. A job whose shuffle is hidden altogether ends at Tm.

All real runs use the defaults and encryption, and each figure names its commit. Only those of `8e14cd8e` include the fixes of version 7, and the journal has
[what those cost](against-df2fab9d.md). The others were not measured again, and may be worse now, above all for the leader and for nights on large cohorts.

Some tables compare with `43c42085`. That build makes no [third copies](../docs/operate/storage.md#copies) or [spare copies](spare-runs.md), has no cohort store, and does not search for [equal reads](../docs/guide/untidy-input.md#duplicate-reads).
The journal has [every run of that comparison](against-43c42085.md), [the earlier figures](figures-after-43c42085.md), and [how each is taken](benchmark-method.md).

## On one host, behind an emulated switch

[The lab](../crates/lab/README.md) runs every node as a real process. Its ports carry a few megabits a second or less, so that 10 GB load the
switch as a much larger job loads a real one. It does not show the delays of a real network.

Unless a figure says otherwise, two builds took turns on a quiet 32-core AMD EPYC, with no warm-up. `8e14cd8e` has two runs with seed 91573, in turn with `df2fab9d`.
The others had seed 48271, on a machine without AVX-512.
Every answer was right, and no run had more transfers than slots.

### The nightly job

The workers have mixed speeds, and the input lies on them. These are the seconds until the output is delivered.

| Benchmark | Counts the variants of | Commit | Seconds | The median | Target |
|---|---|---|---|---|---|
| `congested` | 400 samples, 10 GB, on 100 workers that start one after another, with 12 slots of 5 Mbit/s. Tm is 24.95 s. | `8e14cd8e` | 26.8, 27.0 | 1.08 × Tm | the 1.05 of `43c42085` with another seed, **missed** |
| `congested-400` | 1,200 samples, 10 GB, on 400 workers, with 48 slots of 0.6 Mbit/s. Tm is 49.95 s. | `2e5edd43` | 64.3, 62.7, 62.5 | 1.26 × Tm | 1.22, **missed** |
| `first-night` | `congested`'s files, when the cluster has never seen them. | `2e5edd43` | 57.5, 57.7, 54.2 | 2.30 × Tm | 1.5, **missed** |
| `second-night --after delivery` | the same cohort with 2% new samples, on ports of 20 Mbit/s, straight after the first night. | `2e5edd43` | 3.02, 2.83, 2.91 | 0.11 × the night before | 0.25 |

On `congested-400` the leader uses 32 to 40 CPU seconds, and 72 to 93 MB pass to and from the schedulers. That **misses** the targets of 12 s and 35 MB.
`congested` sends 85 to 87 MB through the switch, which includes spare copies in idle slots. Another 40 to 52 MB pass to and from the schedulers.

`big-machines` counts 4 GB of shared storage on 100 workers of 64 threads. One run of `dae95ccb`, with seed 73019, took 1.12 × Tm and 3.8 CPU seconds of the leader. That **misses** the targets of 1.06 and 3.

A first night reads both copies of each file before it commits, so it cannot take less than 2 × Tm. A second night without a cohort store still reads every kept pileup.

### Other jobs and networks

These are the seconds until the commit, but for `slow-client` and `racks`, which include the delivery. A † marks runs of `f5d1d7a1`.

| Benchmark | `43c42085` | `801e12f9` | The median | Target |
|---|---|---|---|---|
| `skew --keys words`: a dictionary with a hot key | 13.2, 13.5, 13.6 | 13.5, 13.6, 12.8 | 1.20 × the bound | 1.25 |
| `skew --keys lists`: sorted lists | 12.2, 12.1, 12.1 | 12.3, 12.0, 12.1 | 1.16 × the bound | 1.25 |
| `skew --keys kmers`: an uneven genome | 11.6, 11.7, 11.6 | 11.6, 11.6, 11.7 | 1.17 × the bound | 1.25 |
| `skew --keys site`: one site with tens of thousands of alleles | 8.5, 9.3, 8.6 | 9.2, 10.1, 10.5 | 1.43 × the bound. Over [24 other seeds](against-43c42085.md#one-site-with-many-alleles) both builds averaged 9.2 s. | 1.25, **missed** |
| `spark`: 5 GB on 32 workers of half a core | 5.1, 4.3, 4.2 | 3.5, 3.5, 3.7 | 5.2 times as fast as [Spark's](spark-rival.md) best of eight runs, 18.2 s | |
| `slow-client`: `congested`, with a client that reads shared storage at its port's rate | 121, 121 | 26.3, 26.6, 26.2† | 1.05 × Tm | |
| `night --workers 100`: a nightly job, beside 99 small ones | 70.2, 70.4, 70.3 | 70.3†, 70.5†, 70.4† | 1.01 × its time alone plus their work | |
| 95% of those small jobs | 13.4, 13.2, 12.6 | 13.3†, 13.6†, 13.3† | 0.9 s when each has all workers to itself | |
| `exchange --workers 100`: a sort in which every worker sends to every other | 43.8, 43.3, 43.7 | 43.6†, 43.3†, 43.6† | 1.08 × the bound | no slower |
| `failover --workers 100`: the leader dies during a sort | 47.3, 47.5, 46.9 | 47.5, 47.8, 47.5† | the slots are full again after 3.8 s | no slower |
| `mixed-ports`: a sort with half of the ports at a tenth of the rate | | 20.1, 19.7, 18.8† | 1.15 × the time with equal ports | 1.3 |
| `racks`: `congested` in five racks, whose uplinks have three slots | | 26.2, 26.3, 26.2† | 1.05 × Tm | 1.12 |

### A night on a growing cohort

The night of `growing-cohort` brings 100 new samples, a top-up lane and a withdrawal, and delivers the changes.

| | `8e14cd8e` |
|---|---|
| The night on 1,000 samples, in seconds | 0.73, 0.89 |
| The night on 30,000 | 3.47, 3.40 |
| The second ÷ the first | 4.7, 3.8, which **misses** the target of 2 |
| The same in CPU time | 4.2, 3.0 |
| MB that the night on 30,000 sends through the switch | 9.5, 9.6 |
| The first count of the 30,000, in seconds | 68.6, 70.5 |
| MB that it sends | 2,542, 2,542 |
| Fetching their whole VCF, in seconds | 1.24, 1.29 |

After the 365 nights of `ageing-cohort`, a night took 1.11 times the CPU time of the first ones, and 1.32 times as long. Look-ups and the whole VCF cost what they do in a new store.
That is [one run of version 6 on a busy machine](cohort-store.md#ageing). With [a million tiny files](cohort-store.md#a-million-files) of 250,000 samples, a night took 18 to 37 s there.

### Look-ups

These are two runs of `look-ups` at `8e14cd8e`. The output has 30,000 samples and about 3,000 rows.

| While nights run | Seconds | Target |
|---|---|---|
| 95% of 400 look-ups, at 8 a second | 0.39, 0.41 | 0.5 |
| 99% of them | 0.46, 0.52 | 1 |
| 95% of the next 100, beside a greedy analyst | 0.66, 0.58 | |
| 99% of 200 more, at 16 a second, with a worker killed | 0.44, 1.44 | 2 |

| On the idle cluster, median seconds | `sluice fetch` | bcftools, on the delivered VCF |
|---|---|---|
| 150 bases of all samples | 0.28 | 1.2 |
| their carriers | 0.25 | 1.3 |
| an allele without a row | 0.22 | cannot tell |
| one sample | 0.09 | 20 |
| all sites | 0.07 | 21 |
| all frequencies | 0.54 | 30 |
| what is new | 0.06 | 42 |

The times of bcftools are from the runs of `f5d1d7a1`, with seed 48271. It was given no further threads, and Sluice had 16 workers. An Arrow table in Python takes 13 to 50 ms longer than the command's text.

On [28 virtual machines in four racks](rack-on-separate-machines.md), with about 2,500 samples and eight look-ups a second, the median took 0.12 s and the slowest 1.6 s on the idle cluster.
During nights they took 0.30 s and 10.5 s. The slowest took 6 s when a rack lost its power, 37 to 72 s when that was the leader's rack, and 155 s after all had lost it.
No answer was wrong, but 655 of 4,838 look-ups were refused during and after the outages. That is one run of `801e12f9`. The causes have been mended since. A smaller repeat on one machine had no failure among 1,660.

### The map

This is the CPU time of a whole job on one core, at `f5d1d7a1` as a share of that at `43c42085`. Each is a ratio of the
medians of three runs, on 100 MB of generated BAM or its CRAM. Most **miss** their targets: 0.62 for short-read BAM, 0.5 for short-read CRAM and 0.7 for long reads.

| Reads | BAM | CRAM 3.0 | CRAM 3.1 |
|---|---|---|---|
| NovaSeq | 0.71 | 0.41 | 0.61 |
| HiSeq X, binned | 0.76 | 0.67 | 0.56 |
| unbinned | 0.82 | 0.69 | 0.78 |
| HiFi | 0.90 | 0.68 | 0.64 |
| nanopore | 0.85 | 0.78 | 0.81 |

1 GB of BAM takes 5.4 s on one core in place of 7.7 s. On 16 cores it takes 0.54 s in place of 0.68 s, and 82 MB of memory in place of 50. A file of 200 kB takes 16 ms with either build.

### Fast ports

On plain loopback, `fast-port` has a worker send and receive 13.8 to 16.1 Gbit/s at once, encrypted. The target of 20 is **missed**. That is without disks: an upload of 1 GB in two copies took 2.5 s.
[The journal](fast-ports.md) has the runs.

### A lost worker, and a shared switch

These are variants of `congested`, on a quiet 32-core machine. All but `rack-loss` have one run for each seed. The last two were measured at `5df8c90`.

| | Seconds | Ratio | Target |
|---|---|---|---|
| `congested-loss-late`: a fast worker that also reduces is destroyed when 98% is mapped; seeds 54021 and 54022 | 29.1, 29.6 | 1.072, 1.097 × the undisturbed 27.1 and 27.0 s | 1.05, **missed** |
| `rack-loss`: one of five racks is destroyed when 95% is mapped; two runs of `8e14cd8e` | 30.7, 33.0 | 1.23, 1.32 × Tm | 1.2 × the undisturbed time, which was not taken. [An earlier build](figures-after-43c42085.md) **missed** it. |
| `--control-through-switch`: the schedulers' messages share the switch with the data; seed 301 | 27.0 | 1.08 × Tm | |
| `--storage-behind-switch`: the delivery [takes slots](../docs/operate/network.md#storage-behind-the-switch), though the lab does not slow its bytes; seed 301 | 26.9 | 1.08 × Tm | |

## On separate machines

399 or 400 virtual machines, each with one core and a port of 1 Gbit/s, counted 2.6 TB of BAM and CRAM with 48 slots, and delivered 8.6 GB of VCF to an S3 store.
The two builds took turns. There was no shared core and no meter, so these runs say nothing about the peak of transfers.
Tm is the engine's own figure here. [The journal](four-hundred-machines.md) has the method.

| Three runs each, in seconds | `43c42085` | `5d241819` | Target |
|---|---|---|---|
| Tm | 78 to 82 | 45 to 47 | |
| Until the commit | 92 to 101 | 61 to 69 | |
| Until the output is delivered | 102 to 113 | 80 to 92 | 1.15 × Tm, and half of the old time; both **missed** |

About 10 s go to the last waves, whose few reducers have one core each, and about 20 s to the upload.

On 28 machines, a cohort store [kept all of its versions](rack-on-separate-machines.md) as racks lost their power and were destroyed, in one run of `801e12f9`.
During a night the median look-up took 0.3 s and the slowest 10.5 s. After the leader's rack had lost its power the slowest took 72 s, and [some failed](#look-ups).

## At full size, in the simulator

**Nothing has been run at this size.** [The simulator](simulator.md) runs the real leader and the workers' real state machines,
with tasks that take as long as the real ones. With `--charged`, the time that the leader takes passes too. Its Tm counts what unsorted files cost.
These are single charged runs of `d119f597` with seed 73019 on a busy machine, which slows the leader. `four-thousand` is [a slightly earlier one](long-steps.md).

| | Seconds until delivered | ÷ Tm | The leader's longest step |
|---|---|---|---|
| `customer`: 60 TB on 400 machines of two threads | 1406 | 1.047 | 0.18 s |
| `thousand`: 150 TB on 1,000 of them | 1448 | 1.076, which **misses** the target of 1.05 | 0.23 s |
| `customer-16`: 400 machines of 16 threads | 103 | 1.29 | 0.05 s |
| `customer-64`: 400 machines of 64 threads | 46 | 1.22 | 0.04 s |
| `thousand-16`: 1,000 machines of 16 threads | 118, against a target of 120 | 1.48 | 0.13 s |
| `four-thousand`: 4,000 machines of two threads | 1741 | 1.29, which **misses** the target of 1.12 | 0.28 s |

**On 1,000 large machines or 4,000 small ones the leader is the limit,** since it arranges every transfer. No step of it should take more than 0.25 s, and that is **missed** on 4,000 small ones, and with 0.27 s in a biobank's night.

A [second night](second-night.md) of `customer`, with all machines up, took 124 to 129 s at `bc8a55c`. That is 0.13 of the first, and **misses** the target of 0.10.

A [biobank's night](nights.md#what-a-night-costs) adds 500 genomes to 100,000. If the files do not stay in the page cache, an earlier build took 207 s uncharged. Counting all 100,000 took 5.73 hours, against a target of 6. That is one charged run of one rack's share at `801e12f9`: 32 workers, and an eighth of each genome.

As a check, the simulator gives 1.05 to 1.07 for `congested` and 1.26 to 1.27 for `congested-400`. For [192 separate machines](separate-machines.md#two-stages-on-192-machines) it gives 1.17 to 1.22,
which is near their commit but leaves out their slow upload. These checks and the second night were not charged.

### What a failure costs

This is `customer` in ten racks, with kept pileups. Undisturbed it takes 1401 and 1397 s with seeds 1 and 2.
The runs were not charged, and are of a build between `801e12f9` and `2e5edd43`. `sluice-lab simulate NAME --seed N` repeats one beside the undisturbed night, in some minutes.

| | | Added, with seeds 1 and 2 | Target | At `43c42085` |
|---|---|---|---|---|
| `customer-worker-lost` | A fast worker is destroyed when 95% is mapped. | 10, 7 s (0.7%) | 3% | 19, 184 s |
| `customer-worker-and-leader-lost` | One is at 90%, and the leader 30 s later. | 5, 5 s | 10 s more than for that worker alone | 145, 128 s more |
| `customer-rack-lost` | A rack is destroyed at 95%. | 51, 44 s (3.6%) | 15% | 625, 577 s |
| `customer-rack-and-leader-lost` | The leader dies with that rack. | 44, 38 s (3.2%) | | |
| `customer-rack-cut` | A rack is cut off for 10 s at 95%. | 2, 7 s | 20 s | 98, 157 s |
| `customer-rolling-restart` | From 30% on, a worker is restarted every 3 s. | 84, 77 s (6.0%) | 10% | about 800 s |
| `customer-lost-between-nights` | A worker is lost an hour after the first night. The second has no cohort store. | 1.02, 0.99 times as long, in an earlier build | 1.1 | 2.3 times |

## The planner

Each link leads to the runs, with their commits and conditions.

| | The worst run | Target |
|---|---|---|
| [The chosen plan ÷ the better of one stage and two](changing-the-plan.md#results), on 14 shapes of data | 1.03 | 1.10 |
| The same on machines that stall at random, and on 13 further shapes | 1.13 and 1.15, both in jobs of a few seconds | 1.10, **missed** in 2 runs of 41 |
| [The error of `sluice plan`](forecast.md#on-real-processes), after an earlier job of that kind | −54% for `sort`; otherwise +27% | 25%, **missed** in 3 runs of 20 |

## Where planning pays

![Four policies](../docs/results/policies.svg)

These runs are from `36b2556`, and [the journal](policies.md) has all of them.

- On `nightly`, which sends little, the whole gain comes from shares that follow the workers' speeds and starts. Given those shares, even `flood`,
  which sends everything at once, ends as soon. With equal shares, `pull` took 1.66 to 1.75 times as long as `d94a712`, where our target was twice.
- On `exchange` the gain comes from the slots. With the default, shallow buffers, `flood` had not finished after 2.6 times as long.

## Weak spots

- No wave can end before every unsorted file is mapped. On a genome of human size such files
  [map about three times slower](unsorted-reads.md), unless the workers have much memory.
- A slot idles for each transfer's round trips, and neither the planner nor the bound knows of them. On virtual machines where plain TCP lost 10 ms a
  transfer, a job with a bound of 6 s took [1.7 times that on 25 workers, 1.8 on 99 and 2.2 on 198](separate-machines.md). With 400 Mbit/s ports and
  round trips of 1 to 2 ms, transfers of 600 kB [fill about 0.7](kept-connections.md) of their slots.
- One leader has followed about 5,400 transfers a second. Ports of 10 Gbit/s with small map outputs would need ten times that.
- One [look-up](#look-ups) in a hundred can take over a second while nights run and a worker is lost. An answer waits for the transfer or the copy that has its port.
- After most schedulers have been down at once, [the next job reads every file that has no hash](../docs/guide/incremental.md#kept-pileups).

## Repeating it

```sh
make setup build && export PATH=$PWD/target/release:$PATH
sluice-lab bench congested --seed 91573 --json    # --help lists the other benchmarks
sluice-lab bench congested --seed 91573 --json --sluice OLDER/sluice
sluice-lab simulate customer --charged --seed 211 --json
python3 docs/results/plot.py                      # draws the chart
```

[`results/`](../docs/results) has the raw lines of the runs before `43c42085`. Each names its commit, except for the oldest simulations.
