# Measuring and checking the second night

**The problem.** Once a job can [reuse pileups](kept-runs.md) and [build on an earlier output](building-on-last-night.md),
its answer depends on what happened before it. Our tests ran each job alone. Many also ran one job again and again, and
would now have skipped the maps that their faults were aimed at, and still passed.

## The benchmarks

`second-night` drops 8 random samples of 400 and adds 8 on shared storage. It follows the first night without a pause,
and `data drop` is inside its clock, so that no work can hide between the nights. The generator gives both answers.

Three things keep it honest. Kept pileups are read at the disk's limited speed, like input. The lab counts those reads
itself, so `read_bytes` does not rest on the engine's word. And every other benchmark fails if its job reused anything.

With all workers up, we could keep either `congested`'s machines or its 25 s of mapping. We kept the time, as the lab
does whenever the starts change. Fixed costs would weigh more with `--map-time 15s`, which gives the same machines.

These are three new seeds at commit `23752e1`, on a quiet 32-core machine, with TLS. All answers were right.

| | first night | second night | simulated second night |
|---|---|---|---|
| delivered, in seconds | 25.9, 26.3, 26.1 | 2.81, 3.17, 2.98 | 2.4 to 2.5 |
| over the first night | | 0.109, 0.121, 0.114 | 0.089 to 0.095 |
| read from the disks | 10.7 to 10.9 GB | 0.68 to 0.71 GB | |
| through the switch | 42 MB | 6.3 to 7.5 MB | |
| CPU seconds | 155 to 160 | 32 to 37 | |

The aim was a quarter. The worst run mapped the new files for 0.8 s, and took 0.5 s to find the new sites and broadcast
them. The old samples then answered for 1.1 s, which is what the disks need to read every pileup. The rest took 0.8 s.
Before the first night, hashing both copies of the files took 55 s, which is not timed.

## At the customer's size

The simulator charges a worker's disk for every kept byte that a job reads. The other costs are from the example
`time_tasks --new-files 40`, on 1,200 samples in 3.1 GB and one thread of a busy machine. Each is the least of five
runs, with the files dealt to 400 and to 40 workers.

| seconds | from scratch | on a base | the simulator's ratio |
|---|---|---|---|
| the first stage's reduce | 0.096, 0.079 | 0.013, 0.014 | 0.04 of a finish |
| answers | 0.97, 0.70 | 0.22, 0.21 | 0.25 |
| finish | 0.50, 0.49 | 0.16, 0.20 | 0.3 |

`simulate customer-second-night` has all workers up, on both nights. At commit `bc8a55c`, seeds 1 to 3 deliver in 126, 129
and 124 s, after first nights of 982, 986 and 976 s. **That is 0.13, and misses the aim of a tenth.** The simulator is
also about a sixth too quick at the lab's size. With one wave in place of eight, seed 1 took 146 s.

The disks are the limit. At 163 MB/s each, they need 15 s for the new files and 77 s for 5 TB of pileups, which
leaves 6 s of a tenth. By arithmetic, about 60% of the windows have no new site, but a window's pileup is only 4 kB,
and all of them are read. Two smaller costs remain. All rows are broadcast, in 43 GB, though old samples need only the
new ones. And the second copy of a part is computed only after the first, which adds 8 to 11 s.

## The checks

They were written from the requirements, before the features and by someone else, and passed on the old engine. Then
each was made to demand that reuse happens.

- **The plain model** follows 48 cohorts through 8 nights each. Between nights, files come, go, return, are renamed,
  swap names, and are rewritten with their length and time unchanged. The reference and the options change, and kept
  files are damaged. Of the 384 nights, 283 reused pileups and 117 built on a base.
- **The torture test and the independent check** have clients that do the like under faults (`--nightly`). Their other
  jobs now say `--reuse none`. The torture test adds first nights, with a missing file or with copies that differ, where
  the output must be that of one copy. At its end no pileup of a removed data set may be left on any disk.

| found | by |
|---|---|
| A file that was adopted on trust could have changed under a base, which went by its name and times. | reading, while writing the model's cases |
| A job with a sample sheet never had a base, because the sheet grows. | reading |
| A second night was said to take 0.08 times its lower bound, which counted the reused input. | the benchmark's report |
| A first night that was refused as busy left its data set behind, and so its retry was refused for good. | torture |
| A job failed because an unproved copy had been put back after the loss of a machine. | torture |

All five were mended. After that, 2,120 new nights equalled the model. Two runs of the torture test had 128 faults and
110 nights, and broke no promise; in one, each worker could keep only 100 kB. Of their jobs, 90 reused pileups and 62
had a base. Seven counted a file whose copies differ, and each gave the answer of one copy.

**Not checked.** Privacy is tested only without faults, in `end_to_end`: under faults a job may rightly reuse its own
runs, so the torture test could not tell a leak. So is the report of copies that differ, since the torture's clients
removed those data sets before any was reported. A job with `--regions` that reuses pileups reports the read counters
of whole files, and the model does not compare those.
