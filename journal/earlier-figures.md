# The figures of earlier engines

These were our published figures up to `ddf294e`. [Later ones](figures-up-to-43c42085.md) have replaced them. Unless a row says
otherwise, their times end at the commit. Tm is the time that the mapping alone needs, and the *bound* is the later of Tm and the time
that the engine's own bytes need on the switch. The runs are in `docs/results/staged.jsonl` and `benchmarks.jsonl`.

## When the switch is the limit

`congested` counts the variants of 400 samples, about 10 GB, on 100 workers of mixed speeds that
start one after another. The switch has 12 slots of 5 Mbit/s, and Tm is 24.95 s.

We ran the first two columns alternately on a quiet 32-core machine, and the third afterwards on
another, all with their defaults and with encryption. The three values in each cell are for seeds
101, 102 and 103, which were not used for tuning. Every run gave the right answer, and the meter
never saw more than 12 transfers at once.

| | one stage (`0f80847`) | two stages (`00a540b`) | `c91d3ba` |
|---|---|---|---|
| seconds until the commit | 68.2, 68.1, 67.3 | 29.7, 29.3, 29.1 | **30.1, 29.6, 29.5** |
| the same ÷ Tm | 2.73, 2.73, 2.70 | 1.192, 1.172, 1.168 | **1.205, 1.188, 1.182** |
| seconds until the output folder is whole | not timed | 29.9, 29.4, 29.3 | 30.2, 30.0, 29.6 |
| MB before the commit, as metered | 426, 425, 421 | 58.9, 60.2, 57.8 | 58.9, 60.0, 56.2 |
| the same with `left_out_bytes` | 434, 432, 428 | 61.5, 62.9, 60.3 | 61.4, 62.7, 59.2 |
| percent of the input, as metered | 3.97, 4.02, 4.05 | 0.55, 0.57, 0.56 | 0.55, 0.57, 0.54 |
| the same with `left_out_bytes` | 4.04, 4.09, 4.12 | 0.57, 0.60, 0.58 | 0.57, 0.59, 0.57 |
| CPU seconds of all nodes | 145, 172, 155 | 165, 170, 153 | 163, 174, 169 |

The middle column was measured before `00a540b` was rebased, so it lacks a few commits that now
precede it. `c91d3ba` is 0.3 to 0.4 s slower on every seed, and we do not know whether the
later commits or the machine caused that. The gain over one stage comes from
[agreeing on the sites first](sites-first.md). Nearly half of the bytes that remain are
the output's second copy.

**The meter of these runs left out transfers of under 1,000 bytes.** They count neither towards its peak nor in
`metered_bytes`. Their bytes are in `left_out_bytes`, together with the handshakes, so the table
gives both sums. Messages to and from the schedulers are in neither.

**Delivery does not cross the switch.** The workers write the output folder to shared storage, which
in this benchmark is [not behind the switch](../docs/operate/network.md#storage-behind-the-switch). The old engine
sent the output through one port, and had delivered it after 115.8 s in one run of seed 1.

For comparison, our `dynamic` rival hands out blocks and pulls map output as Hadoop and Spark do. It
took 90.4 s in [one run](congested-benchmarks.md) of seed 1, with one stage (`b7673e4`).

## Faults, single copies and 400 workers

These [variations of `congested`](../crates/lab/README.md#benchmarks) ran at `c91d3ba`, with encryption. Every run
that started gave the right answer and kept its peak within the slots.

**Two labs ran side by side, on 16 cores each, and the host was overloaded.** The other half was
generating a cohort during the runs marked †, and ran 400 workers during most other runs with a
fault. The undisturbed times are those above, from a quiet host. The ratios therefore mix the cost
of the fault with that of the load, and these runs need repeating on a quiet machine.

| | seed | seconds | ÷ Tm | ÷ undisturbed | MB as metered | with `left_out_bytes` |
|---|---|---|---|---|---|---|
| `congested-loss`: a reducer is destroyed | 102† | 40.8 | 1.63 | 1.37 | 61.3 | 65.0 |
| | 103 | 35.7 | 1.43 | 1.21 | 58.9 | 63.2 |
| `congested-sick`: a slow link and a slow disk | 101† | 46.6 | 1.87 | 1.55 | 57.0 | 62.6 |
| | 102 | 37.6 | 1.51 | 1.27 | 57.9 | 63.9 |
| | 103 | 31.8 | 1.27 | 1.08 | 55.0 | 61.7 |
| `one-copy`: one holder for each file | 101† | 59.8 | 1.05 | | 61.7 | 83.4 |
| | 102 | 60.3 | 1.02 | | 56.9 | 77.1 |
| | 103 | 57.4 | 1.02 | | 43.2 | 65.1 |
| `congested-400`: 48 slots of 0.6 Mbit/s | 101 | 94.9 | 1.90 | | 57.9 | 93.9 |

In `one-copy` and `congested-400` the meter leaves out 26 to 38% of the bytes, so read the last
column there. The bound of `one-copy` allows for remote reads and is below Tm; the runs took 1.16 to
1.21 times that bound.

The lab refused to start `congested-loss` on seed 101 and the only run of `nightly`, because the
loaded host could not carry the switch's rate. We did not run `thousand`.

We then made one run each of seed 104 on a quiet 32-core machine, and every answer was right.
`nightly` took 52.1 s, or 1.042 times its bound, and `congested` took 30.1 s, or 1.206 × Tm. Both
narrowly miss their targets of 1.04 and 1.20. `congested-loss` took 33.4 s and `congested-sick`
31.1 s, which is 1.11 and 1.03 times the undisturbed run.

In [single runs](congested-benchmarks.md) of seed 1 on a quiet machine, `0f80847` took
69.9 s for `congested-loss` and 67.6 s for `one-copy`. It had not finished `congested-sick` after
167 s, nor `congested-400` after 251 s.

## Other shapes of data

Commit `5dadc12` was compared with `0f80847` on virtual machines of 8 cores, with encryption and
three seeds. These rows are `congested` with 32 workers and 4 slots. Each gives the best and the
worst ratio of the new engine's median time to the old one's, so less is better.

| | ports of 5 Mbit/s | ports of 50 Mbit/s |
|---|---|---|
| whole genomes, 2 GB | 0.60 to 0.62 | 0.99 to 1.00 |
| exomes, 2 GB | 0.50 to 0.51 | 0.98 to 0.99 |
| `--min-alt-reads 1`, 400 MB | 0.94 to 1.00 | 0.70 to 0.78 |
| strains that are 2% apart, 1 GB | 0.96 to 0.99 | 0.85 to 0.93 |
| four samples, 1 GB | 0.98 | 1.00 to 1.01 |
| 30 MB, with workers and disks that are ready at once | 0.72 to 0.76 | 0.97 to 1.11 |

For strains on slow ports the planner chooses one stage, although two would save a quarter of the
time. Against Spark, on 12 workers, six runs were 3.0 to 4.7 times as fast.
[The journal](one-stage-or-two.md) has these and more shapes.

Two known weak spots have their own entries in the journal. A site with very many alleles takes
[about ten times its bound](uneven-keys.md). CRAM of nanopore reads costs
[1.1 to 1.2 times the CPU time of `samtools view`](cram-speed.md), where short reads cost
0.50 to 0.66 times as much.

## At full size, in the simulator

The simulator runs the real planner and slot table, but its leader costs nothing and its keys are
even. Its tasks have the [speeds of the real kernel](sites-first.md), and reduces take a
worker's cores from its maps. It charges a round trip of 1 ms and some bytes for each transfer. We
assume that the customer's machines have two cores, and those of `customer-fast` eight.

Each row is a single run of seed 1, at `00a540b` before its rebase. **All four miss the target of
1.05 times Tm.**

| | seconds | Tm | ÷ Tm |
|---|---|---|---|
| `customer`: 60 TB on 400 machines | 1,423 | 1,333 | 1.07 |
| `customer-10g` | 1,421 | 1,333 | 1.07 |
| `customer-fast` | 1,169 | 797 | 1.47 |
| `thousand`: 1,000 machines | 1,471 | 1,325 | 1.11 |

`customer-fast` took 1.27 times Tm before the last changes to the choice of waves, and we have not
traced why it became slower. Each of these simulations needs 4 to 11 CPU minutes. Earlier figures of
1.01 to 1.02 assumed reduces that were too fast, and should not be relied on.

As a check, the simulator gives 30.7 s for `congested` (seed 1), and the lab 29.1 to 30.1 s.

## Earlier engines

**Nothing in this section has been measured again at its full size with two stages.** These
engines had one stage. Unless a row says otherwise, it gives the best and the worst of three runs of
`d94a712` in the lab, without encryption. Machines of 8 cores were virtual, and their times
[vary widely](a-thousand-workers.md).

| | target | measured | cores |
|---|---|---|---|
| [25, 99 and 198 separate machines](separate-machines.md), encrypted, ÷ the engine's own bound (`753c8db`) | | **1.7, 1.8 and 2.2** (2.14 to 2.25) | |
| `nightly` ÷ bound, six runs | 1.10 | 1.02 to 1.03 | 32 |
| `nightly-tight` ÷ bound | 1.20 | 1.07 to 1.08 | 8 |
| `nightly-loss` ÷ `nightly` | 1.20 | 1.00 to 1.02 | 8 |
| `thousand` ÷ bound | 1.20 | 1.06 to 1.10 | 32 |
| its leader | 1 core, 1 GiB | 0.63 to 0.66 cores, 151 to 160 MB | 32 |
| `exchange`, slot use (`948a38d`) | 0.95 | 0.98 to 0.99 | 32 |
| `exchange`, slot use | 0.95 | 0.91 to 0.96, **missed** in two runs | 8 |
| `failover`, until the slots are full again | 5 s | 3.6 to 3.8 s | 8 |
| `night`, [small jobs'](small-jobs.md) 95th percentile ÷ theirs alone | 3 | 2.7 to 4.4, **missed** in two runs | 8 |
| `slots`, grants a second on one core | 200,000 | 362,000 to 406,000 | 32 |
| `kernel`, CPU ÷ `bgzip -t`, on two machines | 2 | 1.38 to 1.81 | 32 |
| `kernel`, CPU ÷ `samtools mpileup` | 0.25 | 0.12 to 0.13 | 32 |
| `kernel`, 16 cores against one, on two machines | 11 times | 11.7 to 13.6 times | 32 |
| `kernel`, memory at ten times the data | 1 GiB | 119 to 125 MB | 32 |
| `human`, CPU ÷ `bgzip -t` ([one later run](human-reference.md), on a busy machine) | 2.5 | 2.10 | 32 |
| `spark`, against [warm, tuned Spark](spark-rival.md) (`fed9e2b`) | 2 times as fast | 2.12 to 2.18 | 32 |

On separate machines the jobs took only 9 to 13 s, and each transfer took 10 ms more than its bytes
did. With [our slots](../docs/operate/spark.md), an unchanged Spark job took 0.65 of its time where it overran the
switch, and 1.06 where it did not, in one run on a busy machine.
