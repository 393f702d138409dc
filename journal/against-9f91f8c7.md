# Against 9f91f8c7, half-way through the redesigns

Commit b585732d was timed in turn with 9f91f8c7 on a quiet machine of 32 cores, with seed 481903. Every answer was right, and no peak exceeded the slots.
The third run of 9f91f8c7's `growing-cohort` failed its calibration, since the host was busy, and the third of b585732d was disturbed too.

| | 9f91f8c7 | b585732d |
|---|---|---|
| `growing-cohort`, the night on 1,000, seconds | 0.65, 0.68 | 0.86, 0.67, 0.76 |
| Its CPU seconds | 3.4, 3.9 | 5.3, 4.4, 5.8 |
| The night on 30,000, seconds | 3.24, 3.07 | 0.98, 1.12, 1.04 |
| Its CPU seconds | 15.1, 13.8 | 6.2, 6.5, 6.6 |
| The first count of the 30,000, seconds | 72.4, 67.4 | 117.6, 116.1, 119.6 |
| Its metered GB | 2.53, 2.53 | 3.58, 3.64, 3.58 |
| `congested-400`, seconds until delivered; Tm is 49.95 | 64.6, 64.7, 63.7 | 80.5, 80.5, 81.3 |
| Its metered MB | 87, 96, 94 | 124, 120, 124 |
| Its control MB | 239, 301, 196 | 228, 232, 233 |
| Its leader's CPU seconds | 36.8, 39.6, 36.0 | 50.8, 49.5, 52.3 |
| Its peak, of 48 slots | 48, 40, 48 | 39, 38, 42 |

The large night is three times as fast. **The first count takes two thirds longer, and `congested-400` a quarter longer.** Neither has been traced.

Each file's record in the ledger has grown by its sketch and its anchors, and all records pass through one port, which fits the first count. The simulator showed no change for `congested-400`, so it lacks some real cost, which [was found later](hashed-reads-and-samples.md).
A whole run of that benchmark, with its preparation, now takes about 170 s where it took 87 s.

## `congested-400` again

Commit 74d63867 was timed in the same way, with seed 615243. Every answer was right. [The regression](hashed-reads-and-samples.md) is gone, and nothing has been gained.

| | 9f91f8c7 | 74d63867 |
|---|---|---|
| Seconds until delivered; Tm is 49.95 | 64.6, 63.4, 63.9 | 63.5, 63.5, 63.4 |
| Control MB | 173, 307, 412 | 176, 175, 176 |
| The leader's CPU seconds | 37.0, 36.5, 39.6 | 39.7, 36.8, 38.3 |
| All nodes' CPU seconds | 493, 476, 496 | 611, 552, 592 |
| The peak, of 48 slots | 48, 41, 42 | 41, 42, 41 |
| The adoption before it, seconds | 1.4, 0.8, 1.1 | 71.9, 71.7, 71.3 |

The adoption now hashes every copy at the speed of the lab's slowed disks, which it did not before. So the first night on new files takes twice as long in all, unless it is adopted lazily. That is [what reading each copy once needs](control-traffic.md#the-account-again-with-samples-of-reads).
