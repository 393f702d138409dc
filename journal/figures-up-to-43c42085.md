# The figures from `ddf294e` to `43c42085`

These were our published figures while the planner was rebuilt and the answers were made right. "Now" below means the time of each
measurement. [The present figures](../docs/reference/performance.md) have replaced them, and [those before `ddf294e`](earlier-figures.md) have a page of their own.

We time a job from its submission until its output is delivered, and compare that with *Tm*: the time
that the mapping alone needs, given the workers' speeds, their starts and the files that each one
holds. A job whose shuffle is hidden altogether ends at Tm. All real runs are with the defaults and
with encryption, and start from input that already lies on the workers.

| the worst run, delivered ÷ Tm unless said | `ddf294e` | before [the new planner](#the-planner) | target |
|---|---|---|---|
| `congested`: 100 workers on one host | 1.20 | 1.08 | 1.12 |
| `congested-400`: 400 workers on one host | 1.72 | 1.25 | 1.40 |
| its messages to and from the schedulers | 71 MB | 54 MB | 35 MB, **missed** |
| `congested` with a worker lost late, ÷ the undisturbed run | 1.165 | 1.107 | 1.10, **missed** in one run of three |
| 192 separate machines, delivering to S3 | 2.36 | 1.42 | 1.30, **missed** |
| 60 TB on 400 machines, *simulated* | 1.11, in one run | 1.03 | 1.05 |

## The first night and the second

These were measured before a first night waited for its copies to be compared, and before reads of adopted files were checked. A first
night [now takes 56 s](what-the-fixes-cost.md) and misses its target. The second is as fast as it was.

These are runs of [the lab](../crates/lab/README.md#benchmarks) on a quiet 32-core machine, with encryption and `congested`'s data.

| | seconds until delivery | the worst run | target |
|---|---|---|---|
| [`first-night`](first-night.md): the files were never seen, and nothing is untimed | 28.9, 30.1 | 1.21 × Tm | 1.5 |
| [`second-night`](second-night.md): 2% of the samples are new | 2.8, 3.2, 3.0 | 0.12 of the first night | 0.25 |
| the same with 60 TB on 400 machines that are all up, *simulated* | 126, 129, 124 | 0.13 of the first night | 0.10, **missed** |

A second night still reads every kept pileup, and at full size that takes most of its time.

## The planner

The journal has every run, with its conditions.

| | the worst run | target |
|---|---|---|
| [The chosen plan ÷ the better of one stage and two](changing-the-plan.md#results), on 14 shapes of data | 1.03 | 1.10 |
| the same on machines that stall at random, and on 13 further shapes | 1.13 and 1.15, both in jobs of a few seconds | 1.10, **missed** in 2 runs of 41 |
| [Uneven keys](dividing-partitions.md#measured), time ÷ bound: a dictionary's words, sorted lists and k-mers | 1.18 | 1.25 |
| the same for one site with 46,000 alleles | 1.45, or 1.53 just after an election | 1.25, **missed** |
| [The error of `sluice plan`](forecast.md#on-real-processes), after an earlier job of that kind | −54% for `sort`; otherwise +27% | 25%, **missed** in 3 runs of 20 |

**The new planner and the kept pileups cost a job that reuses nothing a little.** These are alternating runs of `congested-400` on a
quiet 32-core machine, with seeds 5101 to 5103. The later engine chose more parts each time; we have not traced the rest.

| | before them, `dd15ab6` | with them, `0612269` |
|---|---|---|
| delivered ÷ Tm | 1.260, 1.269, 1.212 | 1.268, 1.313, 1.244 |
| parts | 192, 192, 96 | 288 each time |
| MB to and from the schedulers | 55, 54, 50 | 61, 61, 60 |
| CPU seconds of all nodes | 372, 329, 301 | 380, 360, 355 |
| the leader's peak memory, in MB | 163 to 177 | 231 to 233 |

## When the switch is the limit

These runs are from [the lab](../crates/lab/README.md), which runs every node as a real process behind an emulated
switch **on one host**. Its ports carry a few megabits a second or less, so that 10 GB load the switch
as a much larger job loads a real one. It does not show the delays of a real network.

The two engines took turns on a quiet 32-core machine, and the same lab measured both. The three values
in a cell are for seeds 301, 302 and 303, which were not used for tuning. Every run gave the right
answer, and the meter, which counts every transfer however small, never saw more than the slots.
Adopting the input took 0.6 to 2.4 s before the clock started.

`congested` counts the variants of 400 samples, about 10 GB, on 100 workers of mixed speeds that start
one after another. The switch has 12 slots of 5 Mbit/s, and Tm is 24.95 s.

| | `ddf294e` | `5df8c90` |
|---|---|---|
| seconds until the output is delivered | 29.8, 29.9, 29.6 | **26.2, 26.8, 26.1** |
| the same ÷ Tm | 1.195, 1.198, 1.185 | **1.049, 1.076, 1.046** |
| seconds until the commit | 29.7, 29.7, 29.4 | 26.0, 26.7, 25.9 |
| thousands of transfers | 13.8, 12.9, 15.6 | 8.8, 6.9, 8.7 |
| MB in those | 63.2, 59.9, 62.8 | 42.3, 40.9, 42.2 |
| MB of requests and handshakes | 1.1, 1.0, 1.1 | 0.9, 0.8, 0.9 |
| MB to and from the schedulers | 17.1, 14.3, 17.6 | 11.3, 10.4, 11.1 |
| CPU seconds of all nodes | 173, 157, 166 | 161, 163, 187 |
| CPU seconds of the leader | 4.7, 4.0, 4.9 | 6.8, 6.6, 8.4 |

`congested-400` has 1,200 samples, 400 workers and 48 slots of 0.6 Mbit/s. Tm is 49.95 s.

| | `ddf294e` | `5df8c90` |
|---|---|---|
| seconds until the output is delivered | 85.6, 82.5, 85.8 | **61.9, 62.0, 62.6** |
| the same ÷ Tm | 1.714, 1.652, 1.718 | **1.240, 1.242, 1.254** |
| seconds until the commit | 83.8, 80.9, 84.1 | 61.3, 61.5, 62.3 |
| thousands of transfers | 75.0, 75.6, 76.2 | 59.3, 65.5, 59.2 |
| MB in those | 85.1, 84.0, 87.8 | 61.8, 60.5, 63.1 |
| MB of requests and handshakes | 6.9, 7.0, 7.0 | 8.3, 8.2, 8.3 |
| MB to and from the schedulers | 70.3, 70.6, 70.3 | 54.5, 53.7, 53.3 |
| CPU seconds of all nodes | 307, 303, 301 | 369, 345, 427 |
| CPU seconds of the leader | 20.9, 19.6, 19.3 | 31.3, 29.7, 39.0 |

The gain comes from [compact parts](compact-parts.md) and from
[many narrow waves](layout.md). **It costs processor time:** on 400 workers all nodes
together use 14 to 42% more, and the leader 50 to 100% more. We have not traced how much of that each
change causes. Fewer transfers would bring the schedulers' messages nearer their target, but in the
simulator they add 0.07 Tm or more.

In those runs the schedulers' messages and the shared storage have networks of their own. We also made
one run each of `congested` without that, on seed 301. No worker was dropped in either.

| | seconds until delivered | ÷ Tm |
|---|---|---|
| the schedulers' messages share the switch with the data | 27.0 | 1.08 |
| the delivery [takes slots](../docs/operate/network.md#storage-behind-the-switch), though the lab does not slow its bytes | 26.9 | 1.08 |

## A worker lost late

`congested-loss-late` destroys a fast worker that also reduces, as soon as the lab sees that 98% is
mapped. That was at 98.3 to 99.5%.

| | `ddf294e` | `5df8c90` |
|---|---|---|
| seconds until the output is delivered | 34.7, 34.4, 33.9 | **29.0, 29.1, 28.4** |
| the same ÷ the undisturbed run | 1.165, 1.149, 1.146 | **1.107, 1.083, 1.087** |
| MB mapped again | 314, 289, 248 | 116, 103, 42 |

## On separate machines

192 virtual machines with one thread each and ports of 160 Mbit/s counted 594 GB of 576 samples, with 24
slots, and delivered 1.7 GB of VCF to an S3 store, whose traffic was not capped. They had no shared core and no meter, so these runs
say nothing about the peak. Tm is the engine's own figure here, 16.5 to 17.8 s for the present engine.

| | `ddf294e`, five runs | now, four runs |
|---|---|---|
| seconds until the commit | 30.3 to 32.3 | 18.6 to 20.1 |
| seconds until the output is delivered | 39.6 to 43.1 | **23.1 to 24.9** |
| the same ÷ Tm | 2.12 to 2.36 | **1.37 to 1.42** |

The commit comes at 1.13 to 1.16 times Tm. The rest is the upload, which begins only then.
[The journal](separate-machines.md#two-stages-on-192-machines) names the commits and the checks.

## Against the previous version on 8-core virtual machines

We compared `a90136d` with `ddf294e` in the same lab, with encryption, the defaults and fresh seeds.
The two took turns on one machine and the same data. Most runs with a cluster skipped the delivery.
The machines differ in speed, and a core's speed varies by a fifth or more from run to run. So each
ratio, the new median over the old, holds only within its row. Ratios above 1.05 are bold.
† marks 32 workers and 4 slots; `congested` at its full size is not in this table.

| | runs of each | old, s | new, s | ratio | CPU ratio |
|---|---|---|---|---|---|
| `nightly` | 3 | 52.3–52.4 | 51.5–51.8 | 0.99 | **1.06** |
| `nightly`, 100 workers | 3 | 51.5–51.6 | 50.9–51.0 | 0.99 | **1.09** |
| `nightly-tight`, 100 workers, `--sends 20MB` | 3 | 66.9–71.5 | 59.0–63.1 | 0.90 | 1.04 |
| `nightly-loss`, the same | 3 | 52.1–52.4 | 51.4–51.6 | 0.98 | 1.05 |
| `thousand`, 250 workers | 3 | 53.1–53.5 | 52.1–52.3 | 0.98 | **1.15** |
| `night`, 100 workers | 3 | 70.1–72.6 | 69.6–72.1 | 1.00 | 0.90 |
| its small jobs' 95th percentile | 3 | 7.77–12.2 | 7.69–12.2 | 1.00 | |
| the same for their slowdown (a ratio) | 3 | 12.6–14.8 | 12.7–15.5 | **1.15** | |
| `exchange` | 2 | 180–181 | 183–185 | 1.02 | **1.14** |
| `exchange`, 100 workers | 3 | 44.0–44.3 | 43.5–44.0 | 0.99 | 1.03 |
| `failover`, 100 workers | 3 | 47.4–48.2 | 47.2–47.9 | 1.00 | 1.03 |
| until its slots are full again | 3 | 3.62–3.70 | 3.59–3.82 | 1.02 | |
| `skew --keys words` | 3 | 19.6–20.2 | 19.8–20.4 | 1.00 | 0.98 |
| `skew --keys kmers` | 3 | 15.0–16.1 | 15.1–16.1 | 0.99 | 0.88 |
| `skew --keys site` | 5 | 78.7–80.6 | 62.0–71.9 | 0.80 | 0.93 |
| `spark`, 12 workers, 2 slots | 5 | 2.45–2.93 | 2.20–2.61 | 0.92 | 0.98 |
| `one-copy`† | 3 | 49.6–55.9 | 49.4–55.5 | 0.99 | 0.76 |
| `congested-loss`†, 2 GB | 3 | 29.7–32.1 | 25.7–30.0 | 0.89 | 0.89 |
| `congested-sick`†, 2 GB | 3 | 26.2–26.3 | 25.4–25.5 | 0.97 | 0.94 |
| `congested`†, exomes | 3 | 26.3–26.6 | 25.7–25.9 | 0.97 | 0.88 |
| strains | 3 | 36.2–38.0 | 29.4–30.1 | 0.81 | 0.89 |
| `--min-alt-reads 1` | 3 | 34.1–36.3 | 16.6–17.8 | 0.51 | 0.87 |
| four samples | 3 | 28.0–31.2 | 28.0–30.5 | 0.98 | 0.99 |
| 200 MB | 6 | 3.62–4.09 | 3.51–3.63 | 0.94 | 0.79 |
| 30 MB | 36 | 0.20–0.93 | 0.15–0.83 | 0.97 | 0.75 |
| 30 MB, ports of 50 Mbit/s | 6 | 0.22–0.24 | 0.17–0.21 | 0.82 | 0.59 |
| 2 GB, the same ports, Tm 1 s | 6 | 2.51–3.00 | 2.18–2.86 | 0.85 | 0.87 |
| `kernel`, 400 MB | 3 | 0.32–0.37 | 0.32–0.39 | 0.97 | 0.95 |
| on one core | 3 | 2.08–2.80 | 2.12–2.17 | 0.98 | |
| on 4 GB | 3 | 3.05–3.20 | 2.96–3.66 | 1.05 | |
| `kernel --unsorted 1`, 400 MB | 3 | 0.49–0.59 | 0.48–0.61 | 1.01 | 1.03 |
| on one core | 3 | 3.03–3.92 | 3.19–3.44 | 1.03 | |
| on 4 GB | 3 | 4.51–5.06 | 5.04–5.39 | **1.11** | |
| `cram`, 150 MB: the worst CPU ÷ samtools | 2 | 1.26–1.27 | 1.27–1.40 | 1.05 | |
| `human`, a third of the genome: panel | 4 | 0.019–0.021 | 0.019–0.022 | 0.97 | |
| exome | 4 | 0.38–0.43 | 0.40–0.47 | **1.10** | |
| low pass | 4 | 0.37–0.40 | 0.35–0.42 | 1.03 | |
| no cluster: `variants`, 1 GB | 12 | 0.74–0.87 | 0.70–0.87 | 0.98 | 0.98 |
| in 400 samples | 12 | 0.80–0.98 | 0.76–0.97 | 0.99 | 0.98 |
| strains, 500 MB | 12 | 0.58–0.70 | 0.56–0.70 | 0.99 | 0.99 |
| 10 MB | 12 | 0.027–0.035 | 0.028–0.036 | 1.00 | **1.06** |
| 400 MB | 25 | 0.35–0.39 | 0.34–0.39 | 0.98 | 0.99 |
| 400 MB, unsorted | 25 | 0.47–0.59 | 0.48–0.57 | 1.00 | 1.01 |
| the same on one core | 40 | 2.72–4.76 | 2.91–4.93 | **1.07** | **1.07** |
| 1 GB in 8 samples, unsorted | 25 | 1.80–2.01 | 1.17–1.37 | 0.67 | 0.67 |
| the panel of `human` | 25 | 0.019–0.026 | 0.020–0.027 | 1.05 | **1.06** |
| its exome | 25 | 0.40–0.49 | 0.41–0.48 | 1.01 | 1.00 |
| its low pass | 25 | 0.38–0.45 | 0.38–0.45 | 1.01 | 1.01 |
| no cluster: `wordcount`, 60 million words | 12 | 0.63–0.80 | 0.66–0.80 | 1.02 | 1.02 |

[The results](../docs/results/against-previous.jsonl) also hold two earlier series, with `ced3059` and
`138cc40`. Of all 1,483 runs, one was abandoned because its machine could not carry the switch's
rate. The others gave the right answer and kept their peak within the slots.

- **`skew --keys site`** was up to 6% slower in the earlier series, because of
  [small batches](crowded-windows.md). `a90136d` mends that.
- **Small unsorted files may cost up to a tenth more.** On one core the ratios were 0.99 on one
  machine and 1.07 on another. On 4 GB they were 1.07, 0.97 and 1.11 in the three series. Larger
  unsorted files take a third less time. In 13 runs of `kernel --unsorted 1` the CPU time was 1.39 to
  1.75 times that of `bgzip -t`.
- **The panel** takes 20 ms, and is 1 to 5 ms slower: `human` had a ratio of 1.15 in 24 runs of
  `138cc40`. We did not find the cause. The exome's 1.10 did not recur in 25 direct runs.
- **The small jobs of `night`** take as long as before. Their slowdown is measured against their
  time alone, which fell by up to 11%. Its ratios seed by seed are 1.00, 1.05 and 1.15.
- **Jobs with 100 workers or more used up to 15% more CPU time,** in two or three runs each. We did
  not trace that.
- **Against Spark's best of eight runs** on the same data, the new engine was 4.9 to 5.4 times as
  fast (median 5.1), and the old one 4.2 to 4.9 times. In the earlier series the new engine had 4.6
  to 5.9, so five times is typical but not assured. Mapping takes over nine tenths of the time, and
  half of its CPU time goes to inflating the input. Faster parsing of tags (`cffd170`) saved only 1%,
  and was taken back. The full `spark` needs 16 cores for its workers, and was not run.

## At full size, in the simulator

**Nothing has been run at this size.** [The simulator](simulator.md) runs the real leader and
the workers' real state machines, with tasks that take as long as the real ones. We assume that the
customer's machines have two cores, and those of `customer-fast` eight, and that storage takes the
output as fast as they can write it. Its Tm counts what unsorted files cost. These are seeds 211, 212
and 213 at `bcd8219`.

| | seconds until delivered | ÷ Tm | target |
|---|---|---|---|
| `customer`: 60 TB on 400 machines | 1374, 1379, 1387 | 1.027, 1.028, 1.026 | 1.05 |
| `customer-10g`: ports of 10 Gbit/s | 1373, 1375, 1386 | 1.027, 1.025, 1.026 | 1.05 |
| `thousand`: 150 TB on 1,000 machines | 1391, 1393, 1384 | 1.034, 1.034, 1.032 | 1.05 |
| `customer-fast`: disks six times as fast | 882, 846, 857 | 1.074, 1.053, 1.059 | 1.10 |

As a check, it gives 1.05 to 1.07 for `congested` and 1.26 to 1.27 for `congested-400`. For the 192
machines it gives 1.17 to 1.22, which is near their commit but **leaves out their slow upload to S3.**

## Known weak spots

- No wave can end before every unsorted file is mapped. On a genome of human size such files
  [still map about three times slower](unsorted-reads.md), unless the workers have much memory.

[The figures of earlier engines](earlier-figures.md) cover sick machines, single copies and
other shapes of data.

## Where planning pays

![Four policies](../docs/results/policies.svg)

These runs are from `36b2556`. On `nightly` the whole gain comes from shares that follow the
workers' speeds and starts. Given those shares, even `flood` ends as soon, because the job sends so
little. With equal shares, `pull` took 1.66 to 1.75 times as long as `d94a712`, which missed our
target of twice. On `exchange` the gain comes from the slots: with the default, shallow buffers,
`flood` had not finished after 2.6 times as long. [The journal](policies.md) has all runs.

## Repeating it

```sh
make setup build && export PATH=$PWD/target/release:$PATH
sluice-lab bench congested --seed 301 --json   # --help lists the other benchmarks
sluice-lab bench congested --seed 301 --json --sluice OLDER/sluice
sluice-lab simulate customer --seed 211 --json
python3 docs/results/plot.py
```

[The journal](benchmark-method.md) says how each figure is taken. In [`results/`](../docs/results),
`congested.jsonl` has the main figures of the runs with seeds 301 to 303, and `staged.jsonl` and
`benchmarks.jsonl` have the runs of earlier engines. Each line names its commit. The lines of `simulations.jsonl` that name
no commit are from earlier engines.

## From `e0185c3` to `43c42085`

These are three alternating runs each on a quiet 32-core machine (AMD EPYC), with seed 90417 and encryption. Every answer was right, and
no run had more transfers than slots. [Earlier comparisons](what-the-fixes-cost.md) say which fixes cost what.

| | `e0185c3` | `43c42085` |
|---|---|---|
| `congested`, seconds until delivered | 26.3, 26.5, 26.7 | 26.5, 26.5, 27.6 |
| `congested-400` | 63.4, 64.3, 64.7 | 63.3, 63.9, 64.8 |
| its leader's CPU seconds | 31, 32, 33 | 36, 37, 38 |
| MB to and from its schedulers | 60, 60, 61 | 83, 83, 84 |
| MB in its transfers | 69 | 69 to 70 |
| `first-night` | 29.1, 29.2, 29.2 | 57.1, 57.6, 57.7 |
| `second-night` | 2.7, 2.8, 3.3 | 2.8, 2.9, 2.9 |
