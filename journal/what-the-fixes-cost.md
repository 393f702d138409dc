# What the last round's fixes cost

These are medians and ranges of three alternating runs on a quiet 32-core machine, with seed 503. They compare commit e0185c3 with
716609d7. Every answer was right, and no run had more transfers than slots.

| Benchmark | Delivered, before | After | Ratio | CPU | Control traffic |
|---|---|---|---|---|---|
| `congested` | 26.76 s (26.67 to 26.84) | 26.90 s (26.38 to 26.92) | 1.01 | **+15%** | **+10%** |
| `congested-400` | 63.36 s (63.34 to 63.49) | 63.79 s (63.41 to 64.58) | 1.01 | **+13%** | **+8%** |
| `first-night` | 29.54 s (29.47 to 29.56) | 57.01 s (56.99 to 57.27) | **1.93** | -1% | **+2%** |
| `second-night` | 2.78 s (2.73 to 2.84) | 2.76 s (2.70 to 2.99) | 0.99 | -13% | -6% |
| The night before it | 25.98 s (25.80 to 26.07) | 27.16 s (26.90 to 27.18) | **1.05** | | |
| `kernel`, 400 MB | 0.33 s (0.29 to 0.34) | 0.30 s (0.28 to 0.32) | 0.89 | +2% | |

Only the figures in bold come from ranges that do not overlap. The rise in CPU and control traffic was not traced to a fix.

A first night now waits until every copy has been compared, so it reads its input twice before it commits. That explains nearly all of
its cost, since one reading takes 25 s. It now misses its target of 1.5 × Tm, at 2.29.

An earlier comparison, of e0185c3 with 33a52114 on seed 501, gave 27.07 and 27.76 s for `congested`, 30.11 and 62.21 s for `first-night`,
and 2.73 and 4.77 s for `second-night`. Workers then [sampled every shared file](bug-different-files-at-one-path.md) that they mapped a
part of. The sample has since been replaced by an exact check, and the second night's two seconds have gone with it.

Another, with 12109059 on seed 502, gave 26.85 and 26.50 s for `congested`, 63.63 and 63.71 s for `congested-400`, 28.98 and 56.33 s for
`first-night`, and 2.86 and 2.97 s for `second-night`. CPU then differed by -8% and +5% in the first two.

Some fixes came after 716609d7 and are not in these figures. The one that could move them has the client hash shared files that no worker
has as it listed them. None of these benchmarks uses `stream`, `--regions`, `--count-mates-once`, `--overwrite` or a network file system,
which all became slower. What each fix costs in time, availability, formats or protocol is on [its own page](bugs.md).
