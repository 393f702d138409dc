# What the fixes of the bookkeeping cost

The commits of version 9 record more than those of version 8, and check more before they do. `sluice-lab bench growing-cohort --seed 730211` ran on 7fc86f04 and 4f94c0b0 in turn, on a quiet machine with 32 cores. The third run of the newer build was cut off by a time limit. All five gave the right answer.

| | 7fc86f04 | 4f94c0b0 |
|---|---|---|
| A night on 1,000, s | 0.73, 0.74, 0.73 | 0.72, 0.78 |
| A night on 30,000, s | 0.77, 0.86, 1.29 | 0.84, 0.78 |
| Its CPU, s | 6.0, 6.2, 9.8 | 6.3, 5.8 |
| The first count of 1,000, s | 2.92, 3.02, 2.98 | 4.85, 2.96 |
| The first count of 30,000, s | 52.7, 53.1, 51.7 | 57.7, 53.4 |
| Its CPU, s | 716, 711, 672 | 729, 705 |

The nights differ by less than their spread. The first count of 30,000 was slower in both runs, which is too few to tell a cost from chance. The slowest run of each build was the one whose cores waited longest for their host.

This benchmark has no sample sheet and no folder, where the fixes do the most. Those were not timed, nor were questions or a cohort of 100,000.
