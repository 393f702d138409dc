# When to seal, how many reducers, and which transfer next

Unless said otherwise the figures are time ÷ bound in the simulator, for two seeds, with the shapes of the lab's benchmarks.

## When to seal

We first sealed at intervals that grow from a worker's start and shrink towards the end (a quarter of the time to the nearer
one), and only when the switch was about to run dry. That is right when mapping is the limit. When the switch is, every
second that output sits unsealed before the switch fills is lost for good.

| | `lab-tight` | `lab-thousand` |
|---|---|---|
| growing and shrinking intervals | 1.074, 1.080 | 1.059, 1.059 |
| the shortest interval, if the mappers will outrun the switch (chosen) | 1.036, 1.039 | 1.046, 1.049 |

(Both rows had the fullest-first order described below.) It costs 70% more installments. Always sealing at once would cost the leader memory for every segment and the combiner its gain.

## How many reducers

A split of sorted input goes to the reducers of its keys, so transfers grow in number, and shrink, with the reducers. The first
version used every worker that was up.

| reducers a slot | 1.25 | 1.5 | **2** | 2.5 | 3 |
|---|---|---|---|---|---|
| `lab-nightly` | 1.023, 1.039 | 1.023, 1.025 | 1.021, 1.022 | 1.018, 1.022 | 1.018, 1.021 |
| `lab-thousand` | 1.096, 1.106 | 1.093, 1.096 | 1.065, 1.072 | 1.065, 1.066 | 1.064, 1.067 |
| its transfers | 160,000 | 189,000 | 246,000 | 303,000 | 360,000 |

Two a slot it is ([later, fewer where the leader could not follow](a-thousand-workers.md)), and more only while each mapper still has a twentieth of a second to send to each. At full size that allows
hundreds, and there the tail is the reducing itself, which the bound takes to be free:

| | customer | at 10 Gbit/s |
|---|---|---|
| equal partitions on the 174 workers up when the keys are cut | 1.024 | 1.049 |
| more to faster workers; late ones too if the switch has time (chosen) | 1.011 | 1.022 |

This rests on the simulator's assumption that a worker reduces a byte eight times as fast as it maps one. At twice as fast the first
row's customer was 1.16. Only a machine of the customer's can say which is nearer.

## Which transfer next

A port carries one transfer at a time, so we expected the fullest port to end last, and built "fullest receiver, then fullest sender"
(commit `2216e48`, kept in the history only). Against plain rotation it gave 1.074 and 1.080 for 1.078 and 1.082 on `lab-tight`, and
1.059 for 1.065 and 1.072 on `lab-thousand`; with 1.25 or 1.5 reducers a slot, where it should have shone, it was no better or worse
(1.102 to 1.114 for 1.093 to 1.106). It costs a scan of the ports for each grant. Rotation stays.

## Merging during the shuffle

A reducer merges every 64 segments of a partition into a bundle as they arrive. The leader does not know, and the segments stay, so
a voided installment only spoils the bundles that hold it. With `kmers` on 1 GB, 24 workers and about 430 installments, in alternating
runs on a busy machine, the time from the last map to the last part was 0.72, 0.66 and 0.68 s with bundles and 0.89, 1.02 and
0.94 s without. The price is a second copy of the segments on disk, so it is skipped when room is short. Our first try at
measuring this showed nothing: it timed up to the commit, and copying 700 MB off throttled disks took 52 s.

## What is left

In `bench nightly` the last 1.9 s belong to two ports. Two parts are 600 kB where the mean is 44, most likely those of the
cohort's hot sites, where nearly every position gets a row. One key is reduced by one worker, and its copy leaves through one port.
[Such sites are now shared among reducers](hot-sites.md).
