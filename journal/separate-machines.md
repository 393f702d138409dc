# On separate machines

One box hides real disks, clocks and networks. These runs were on virtual machines, whose processors differ by up to a
factor of two and whose traffic passes tunnels that use their own cores. Take the times as rough.

## A plain deployment

Three schedulers and each worker had a machine of one core, with TLS and settings files as in the operator's guide, at
commit `acb56c5`. Each worker made its own sample of 500 MB from one seed, and a second copy of its neighbour's, for
`data adopt`. Ports were capped at 200 Mbit/s, of which plain TCP got 198.6. There were 12 slots for every 100 workers, but
no shared core and no meter: **these runs say nothing about the peak.** The bound is the engine's own, from the configured
slots and rate and the bytes that it sent. The switch sets it in every row. Input had just been written, so it was cached.

| job | workers | input | seconds to commit | bound | ÷ bound | leader's cores | leader's memory |
|---|---|---|---|---|---|---|---|
| `variants` | 25 | 12 GB | 8.8, 8.9, 9.5 | 5.7 | 1.53 to 1.65 | 0.02 | 20 MB |
| `variants` | 100 | 49 GB | 10.7, 11.1, 11.1 | 5.9 | 1.81 to 1.87 | 0.05 to 0.06 | 25 MB |
| `sort` | 25 | 0.6 GB | 19.8, 19.4, 19.3 | 16.4 | 1.17 to 1.21 | 0.01 | 20 MB |
| `sort` | 100 | 2.5 GB | 20.3, 20.4 | 16.7 | 1.22 | 0.04 | 26 MB |

The leader's figures are the kernel's, for its process. Seen from outside, its whole machine was 43% busy over half a
minute of the jobs on 100 workers, tunnel and our sampling included. That gap is the thing to watch at 400.

Each worker checked its own column of the VCF, and that none of its alleles lacked a row, against the counts that it kept
while it made the reads. That was done for one run of each size; the other two on 25 workers had the same rows and columns. The
three sorts on 25 workers were checked in full, and those on 100 only by the engine's own totals.

**400 workers were not measured:** that many machines could not be had. 400 and 1,000 have run only in the lab.

### What stops scaling first

Not the leader, but the cost of each transfer. With the data growing in step a slot has the same bytes to carry, and as
soon as there are two reducers a slot, the number of its transfers grows with the workers. On this network plain TCP needs
5 ms more than the bytes do, on a new connection or an old one, and the hand-over of the slot comes on top. Keeping the
reducers few leaves most workers idle at the end: from the last segment to the commit took 0.4 to 0.9 s with 17 reducers of 25
workers, and 1.6 to 1.8 s with 24 of 100. We tried both ways out, one run each:

| reducers, of 100 workers | transfers | last segment in | commit |
|---|---|---|---|
| 15 | 2,044 | 10.3 s | 12.8 s |
| 24, the planner's choice | 2,808 to 2,953 | 9.1 to 9.5 s | 10.7 to 11.1 s |
| 48 | 4,899 | 10.0 s | 10.9 s |

Neither helps, so nothing was changed, and **this is not fixed.** It is a cost of short jobs: these transfers last 24 ms, and
the customer's would last a quarter of a second, if each of 400 mappers sent once to each of 400 reducers.

## The lab across boxes

`bench thousand --size 12GB --boxes …` on five machines of 8 cores: the switch and the meter on one, and 250 workers on each of
the others. The input is half of the benchmark's, which did not fit the first box's disk. In one run at `acb56c5` the answer was
right, the switch passed its calibration, and **the peak was 93 of 120 slots**. It took 64.9 s against a bound of 50.7. The
leader used 0.37 cores and 120 MB. The maps ended on time, and the rest is the same cost again: 234,526 transfers of 1.8 kB.

## Faults under load

Three schedulers, eight workers and a client, each on its own machine, with TLS, at `df14e29`. For eight minutes four loops ran
`variants` on 186 MB, sorted 12 MB, uploaded random files, and read back whatever had been confirmed earlier. They recorded every
command and its answer, and compared every output with that of a run on one machine. This was one pass, with one seed of data, and
again with no meter. Undisturbed, a `variants` job took 0.3 s.

| fault | for | the longest `variants` job, s |
|---|---|---|
| all schedulers' disks at 20 operations a second; the leader stayed | 20 s | 3.9 |
| one worker's disk at 20 operations and 2 MiB a second | 15 s | 4.2 |
| round trips of 80 ms, then also 2% loss | 20 s each | 10.0 |
| each scheduler cut off one way; twice it was the leader | 7 s each | 4.4 |
| each scheduler cut off both ways, with no, one or two workers | 6 to 8 s each | 8.7 |
| one worker's packets to the other workers lost, its session intact | 14 s, and later 60 s | 17.9 |
| power lost on one worker, then on each scheduler in turn | 2 to 3 s each | 3.7 |
| power lost on all eleven within a second of a commit, and again of a confirmed upload | 4 s each | 7.7 |
| clocks moved by +1 h, −1 h, +2 days and −20 min, and left so; then a rolling restart | | under 2.5 |
| a worker and the leader destroyed together, and replaced empty | 1 to 2 min | 4.1 |

The loss of power was real: a file written without a sync just before it came back empty or not at all on every machine.

**Nothing was wrong and nothing was lost.** All 1,126 jobs committed, each once, and all 848 uploads were confirmed; no command
failed. All 1,474 reads during the faults gave the right bytes. So did all 1,974 outputs and uploads when read again at the end, when
each had two copies or more. We had expected slow disks to unseat the leader, and they did not.

**One thing was slow,** and has [since been fixed](unreachable-workers.md). A worker that the leader can reach but other workers cannot held up every job and upload
for about 16 s. Each pair must fail to connect three times, at 1.5 s a try and one try at a time for a port, and three pairs must fail
before the worker is rested. It is tried again later, which stalled the jobs for another 13 s and then 6 s within that minute.
