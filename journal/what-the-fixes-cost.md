# What the last round's fixes cost

These are medians and ranges of three alternating runs on a quiet 32-core machine, with seed 502. They compare commit e0185c3 with
12109059. Every answer was right, and no run had more transfers than slots.

| Benchmark | Delivered, before | After | Ratio | CPU | Control traffic |
|---|---|---|---|---|---|
| `congested` | 26.85 s (26.55 to 28.16) | 26.50 s (26.23 to 26.77) | 0.99 | -8% | +3% |
| `congested-400` | 63.63 s (62.58 to 64.00) | 63.71 s (62.49 to 64.22) | 1.00 | +5% | +2% |
| `first-night` | 28.98 s (28.79 to 29.01) | 56.33 s (56.13 to 56.50) | **1.94** | +13% | +26% |
| `second-night` | 2.86 s (2.79 to 3.06) | 2.97 s (2.79 to 3.10) | 1.04 | +10% | +3% |
| The night before it | 26.07 s (26.01 to 26.07) | 27.33 s (27.16 to 27.36) | **1.05** | | |
| `kernel`, 400 MB | 0.34 s (0.31 to 0.36) | 0.37 s (0.33 to 0.40) | 1.08 | +7% | |

Only the ratios in bold come from ranges that do not overlap.

A first night now waits until every copy has been compared, so it reads its input twice before it commits. That explains nearly all of
its cost, since one reading takes 25 s. It now misses its target of 1.5 × Tm, at 2.27.

An earlier comparison, of e0185c3 with 33a52114 on seed 501, gave 27.07 and 27.76 s for `congested`, 30.11 and 62.21 s for `first-night`,
and 2.73 and 4.77 s for `second-night`. Workers then [sampled every shared file](bug-different-files-at-one-path.md) that they mapped a
part of. The sample has since been replaced by an exact check, and the second night's two seconds have gone with it.

Some fixes came after 12109059 and are not in these figures. The one that could move them has one worker vouch for shared files that
were not read as the client listed them. None of these benchmarks uses `stream`, `--regions`, `--count-mates-once` or `--overwrite`,
which all became slower. What each fix costs in time, availability, formats or protocol is on [its own page](bugs.md).
