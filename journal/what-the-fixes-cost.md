# What the last round's fixes cost

These are medians and ranges of three alternating runs on a quiet 32-core machine, with seed 504. They compare commit e0185c3 with
628bdea3. Every answer was right, and no run had more transfers than slots.

| Benchmark | Delivered, before | After | Ratio | CPU | Control traffic |
|---|---|---|---|---|---|
| `congested` | 26.39 s (26.07 to 26.60) | 26.32 s (26.14 to 26.53) | 1.00 | 0% | **+16%** |
| `congested-400` | 63.13 s (62.84 to 63.88) | 63.21 s (62.54 to 63.33) | 1.00 | +4% | **+34%** |
| `first-night` | 29.35 s (29.05 to 29.38) | 55.79 s (54.03 to 56.37) | **1.90** | **+25%** | **+50%** |
| `second-night` | 2.67 s (2.63 to 2.68) | 2.75 s (2.71 to 2.81) | **1.03** | **+29%** | **+34%** |
| The night before it | 25.91 s (25.89 to 26.05) | 27.19 s (27.10 to 27.33) | **1.05** | | |
| `kernel`, 400 MB | 0.315 s (0.312 to 0.327) | 0.345 s (0.333 to 0.354) | **1.10** | **+4%** | |

Only the figures in bold come from ranges that do not overlap. The rises in CPU and control traffic were not traced to a fix.

A first night now waits until every copy has been compared, so it reads its input twice before it commits. That explains nearly all of
its cost, since one reading takes 25 s. It now misses its target of 1.5 × Tm, at 2.24.

An earlier comparison, of e0185c3 with 33a52114 on seed 501, gave 27.07 and 27.76 s for `congested`, 30.11 and 62.21 s for `first-night`,
and 2.73 and 4.77 s for `second-night`. Workers then [sampled every shared file](bugs/different-files-at-one-path.md) that they mapped a
part of. The sample has since been replaced by an exact check, and the second night's two seconds have gone with it.

Another, with 12109059 on seed 502, gave 26.85 and 26.50 s for `congested`, 63.63 and 63.71 s for `congested-400`, 28.98 and 56.33 s for
`first-night`, and 2.86 and 2.97 s for `second-night`. CPU then differed by -8% and +5% in the first two.

A third, with 716609d7 on seed 503, gave 26.76 and 26.90 s for `congested`, 63.36 and 63.79 s for `congested-400`, 29.54 and 57.01 s for `first-night`,
2.78 and 2.76 s for `second-night`, and 0.33 and 0.30 s for `kernel`. CPU then differed by +15%, +13%, -1%, -13% and +2%, and control traffic by 10% at most.

A fourth, with 9716c27e on seed 505, has the check of every delivered file, the record of a first night's reads, and the earlier racing of stuck maps.
It gave 26.47 s (26.46 to 27.10) and 26.46 s (26.40 to 26.48) for `congested`, 29.67 s (29.32 to 29.75) and 57.13 s (57.01 to 58.46) for `first-night`, and
2.68 s (2.67 to 2.69) and 2.68 s (2.67 to 2.85) for `second-night`. CPU differed by +6%, +24% and +9%, and control traffic by +21%, +53% and +22%.
Every answer was right, and no run had more transfers than slots.

The last, with 9a2615e0 on seed 506, had a busy host in its first two pairs of runs. It gave 31.07 s (29.66 to 33.57) and 58.59 s (56.78 to 64.34) for `first-night`, and
2.99 s (2.74 to 5.10) and 2.73 s (2.72 to 5.14) for `second-night`. Control traffic was up by 76% and 18%. Every answer was right, within the slots.
No benchmark shows the largest of the late costs: after most schedulers have been down at once, [the next night reads every file](bugs/restore-forgets-a-reread.md).

A few small fixes came after 9a2615e0 and are in none of these figures. None of them changes the planner or the exchange.
None of these benchmarks uses `stream`, `--regions`, `--count-mates-once`, `--overwrite` or a network file system,
which all became slower. What each fix costs in time, availability, formats or protocol is on [its own page](bugs/README.md).
