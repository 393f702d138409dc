# What the last round's fixes cost

These are medians of three alternating runs on a quiet 32-core machine, with seed 501. They compare commit e0185c3 with 33a52114, which
has nearly all of the round's fixes. Every answer was right, and no run had more transfers than its 12 slots.

| Benchmark | Delivered, before | After | Ratio | CPU | Control traffic |
|---|---|---|---|---|---|
| `congested` | 27.07 s (26.78 to 27.07) | 27.76 s (26.84 to 28.32) | 1.03 | -1% | +5% |
| `first-night` | 30.11 s (30.00 to 30.25) | 62.21 s (61.84 to 62.31) | **2.07** | +21% | +50% |
| `second-night` | 2.73 s (2.68 to 2.82) | 4.77 s (4.76 to 4.80) | **1.75** | the same | +23% |
| The night before it | 25.86 s (25.85 to 25.87) | 26.90 s (26.85 to 27.03) | 1.04 | | |

The ranges of `congested` overlap, so no slowdown is shown there.

A first night now waits until every copy has been compared, so it reads its input twice before it commits. That explains most of its
cost, since one reading takes 25 s. The rest was not looked into.

The second night's two seconds were not traced. A likely cause is that each worker [samples every shared file](bug-different-files-at-one-path.md)
that it maps a part of. No sample is read any more, but the benchmark was not timed again on a quiet machine.

The other benchmarks were not repeated. The figures elsewhere in these documents are from before the fixes. What each fix costs in
availability, formats or protocol is on [its own page](bugs.md).
