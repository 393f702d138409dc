# What the fixes of version 7 cost

Version 7 mends lost data and wrong answers, and had no work on speed. Here `8e14cd8e` (new) takes turns with `df2fab9d` (old), the last build before those fixes.
A few small fixes came later, and are in none of these figures.

## What became worse

- **A night on 30,000 samples takes five times as long,** 3.4 s in place of 0.67 s, and over four times the CPU time. It is 3.8 to 4.7 times the same night on 1,000, so it now misses the target of 2.
  `look-ups` shows the same: 19 or 20 nights ran beside its questions, in place of 80 to 82.
- **The first count of those samples** takes 1.8 times as long, and sends a fifth more.
- **Three to four and a half times as many bytes pass to and from the schedulers** in `congested` and `rack-loss`, and the leader needs about twice the memory. Their CPU time is higher too, but varied much.

We have not traced these to a fix. Our guess is [the comparison of samples of all files' reads](same-reads-twice.md), which a night makes over the whole cohort and which otherwise passes through the leader.
The times of `congested`, `rack-loss`, the look-ups and `kernel` changed little, or by less than so few runs can show.

## Method

A fresh 32-core AMD EPYC virtual machine ran nothing else. Its host had other tenants. The old build ran all five benchmarks, then the new one did, and so on, with no warm-up.
Each build used its own lab, on the same files. The seed was 91573, which nothing was tuned on.

```sh
for name in congested 'rack-loss --undisturbed 26s' growing-cohort look-ups 'kernel --size 200MB'; do
    sluice-lab bench $name --seed 91573 --cohorts cohorts --json
done
```

**The new build has only two runs,** since the series reached its limit of an hour during the third. Our limit of 60 s for `kernel` was too tight, and cut off the old build's first and third runs.
`rack-loss` ran without its rehearsal, so it has no ratio to an undisturbed run. There was no time for `congested-400`, `first-night` and `second-night`.

Cells give the runs in order. Every run that ended had the right answer. No node crashed, and the peak of transfers always equalled the slots: 12 in the first two benchmarks, 3 on an uplink, and 4 in the next two.
The cores waited for their host for 23, 55 and 68 s in all in the old build's rounds, and for 24 and 99 s in the new one's. So the CPU times of its second round may be high.

## Every run

| `congested`, where Tm is 24.95 s | old | new |
|---|---|---|
| Seconds until delivered | 27.17, 26.38, 27.14 | 26.84, 27.03 |
| CPU seconds | 170, 170, 169 | 172, 233 |
| The leader's CPU seconds | 6.14, 6.27, 6.26 | 6.83, 9.03 |
| MB through the switch | 90, 80, 88 | 85, 87 |
| MB to and from the schedulers | 12.8, 12.3, 12.5 | **39.8, 52.0** |
| The leader's peak memory, in MB | 83, 87, 82 | **146, 163** |

| `rack-loss` | old | new |
|---|---|---|
| Seconds until delivered | 30.64, 30.82, 29.44 | 30.67, 33.01 |
| CPU seconds | 156, 180, 169 | 189, 268 |
| The leader's CPU seconds | 10.25, 11.33, 10.38 | 12.93, 17.35 |
| MB through the switch | 89, 91, 84 | 86, 90 |
| MB to and from the schedulers | 26.9, 29.0, 28.7 | **121, 127** |
| The leader's peak memory, in MB | 110, 110, 111 | **237, 245** |

| `growing-cohort` | old | new |
|---|---|---|
| The night on 1,000, in seconds | 0.49, 0.53, 0.48 | **0.73, 0.89** |
| Its CPU seconds | 3.4, 4.1, 3.7 | 4.2, 5.6 |
| The night on 30,000, in seconds | 0.64, 0.78, 0.67 | **3.47, 3.40** |
| Its CPU seconds | 3.9, 4.2, 3.8 | **17.8, 17.0** |
| Its MB through the switch | 31.9, 32.2, 32.0 | 9.5, 9.6 |
| The first count of the 30,000, in seconds | 38.6, 39.9, 37.8 | **68.6, 70.5** |
| Its CPU seconds | 371, 442, 377 | **519, 617** |
| Its MB through the switch | 2,123, 2,068, 2,068 | **2,542, 2,542** |
| Their whole VCF, in seconds | 1.83, 1.15, 1.09 | 1.24, 1.29 |
| Its CPU seconds | 22.8, 20.0, 18.8 | 20.8, 20.3 |

| `look-ups`, in seconds | old | new |
|---|---|---|
| The median of 400, while nights run | 0.25, 0.28, 0.26 | 0.26, 0.27 |
| 95% of them | 0.68, 0.40, 0.36 | 0.39, 0.41 |
| 99% of them | 1.48, 1.07, 0.40 | 0.46, 0.52 |
| 95% beside a greedy analyst | 0.41, 0.43, 0.50 | **0.66, 0.58** |
| 99% with a worker killed | 2.14, 0.73, 1.19 | 0.44, 1.44 |
| The number of nights that ran meanwhile | 82, 80, 82 | **19, 20** |
| On the idle cluster: a region | 0.282, 0.272, 0.305 | 0.279, 0.288 |
| Its carriers | 0.211, 0.214, 0.225 | 0.239, 0.257 |
| An allele without a row | 0.207, 0.207, 0.217 | 0.216, 0.223 |
| One sample | 0.078, 0.082, 0.086 | 0.086, 0.092 |
| All sites | 0.072, 0.075, 0.068 | 0.072, 0.073 |
| All frequencies | 0.510, 0.500, 0.512 | 0.551, 0.523 |
| What is new | 0.057, 0.057, 0.056 | 0.063, 0.065 |

| `kernel` | old | new |
|---|---|---|
| 200 MB on one core, in CPU seconds | cut off, 1.37, cut off | 1.32, 1.35 |
| On 16 cores, in seconds | 0.202 | 0.226, 0.204 |
| Its CPU seconds | 2.14 | 2.49, 2.26 |
| Its peak memory, in MB | 69 | 73, 72 |
| 2 GB on 16 cores, in seconds | 1.18 | 1.38, 1.22 |
| Its CPU seconds | 16.4 | 19.6, 17.3 |

## The figures that these replace

Those of `congested` and `growing-cohort` are with [the runs against `43c42085`](against-43c42085.md), and those of `rack-loss` with [the figures after it](figures-after-43c42085.md).
In the former, the night on 30,000 sent 1.4, 1.3 and 1.5 MB at `43c42085`, and 32, 32 and 33 MB at `2e5edd43`. The first count sent 189 and 2,106 MB.

| `look-ups` at `f5d1d7a1`, with seed 48271 | Seconds |
|---|---|
| 95% of 400 | 0.36, 0.35, 0.37 |
| 99% of them | 1.69, 1.19, 1.66 |
| 95% beside a greedy analyst | 0.53, 0.41, 0.41 |
| 99% with a worker killed | 0.43, 0.45, 0.42 |
| The medians on the idle cluster, in the order above | 0.29, 0.20, 0.20, 0.10, 0.08, 0.53, 0.05 |
