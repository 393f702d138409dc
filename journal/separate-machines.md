# On separate machines

One box hides real disks, clocks and networks. These runs were on virtual machines, whose processors differ by up to a
factor of two and whose traffic passes tunnels that use their own cores. Take the times as rough.

## A plain deployment

This was the first try. [The second](#again-with-convoys-and-200-workers) had convoys, and twice the machines.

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

## Again, with convoys and 200 workers

The same deployment, on other machines: `fa4a8ba`, from before [convoys](convoys.md), against `753c8db`. Both clusters ran side by side on
the same machines, one idle while the other had a job, and took turns. Two machines could not reach some of the others and were left out,
so "100" and "200" are 99 and 198 workers with the data of 100 and 200. Again there was no shared core and no meter, and the input was cached.

| job | workers | input | bound, s | before, s | with convoys, s | ÷ bound, before | with convoys | leader's cores | leader's memory |
|---|---|---|---|---|---|---|---|---|---|
| `variants` | 25 | 12 GB | 5.5 | 9.8, 9.3, 9.5 | 9.5, 9.2, 9.2 | 1.67 to 1.76 | 1.69 to 1.74 | 0.06 | 21 MB |
| `variants` | 100 | 49 GB | 5.8 | 12.8, 11.5, 11.9 | 10.5, 10.5, 10.5 | 1.94 to 2.15 | 1.81 to 1.82 | 0.07 | 27 MB |
| `variants` | 200 | 97 GB | 5.8 | 16.1, 16.5, 17.1 | 13.1, 12.4, 13.0 | 2.71 to 2.88 | 2.14 to 2.25 | 0.07 | 42 MB |
| `sort` | 25 | 0.6 GB | 16.4 | 20.7, 20.5, 20.2 | 20.4, 20.0, 20.3 | 1.23 to 1.26 | 1.22 to 1.24 | 0.03 | 21 MB |
| `sort` | 100 | 2.5 GB | 16.7 | 21.1, 21.6, 21.7 | 20.4, 20.2, 20.6 | 1.26 to 1.30 | 1.21 to 1.23 | 0.04 | 27 MB |
| `sort` | 200 | 5 GB | 16.7 | 24.8, 24.1, 26.5 | 25.2, 24.4, 23.2 | 1.44 to 1.58 | 1.39 to 1.50 | 0.05 | 42 MB |

Two earlier pairs of `variants` on 200 workers took 20.3 against 18.9 s, and 16.9 against 14.5 s: the machines were at their slowest just after they had made
their input. Each build has its own bound, and the older one's is 0.1 s higher, as it sends more. The leader's figures are its process's with convoys; before, they were
0.02 to 0.07 cores and up to 39 MB. Its whole machine, with the tunnel and the idle clusters, was 61 to 69% busy during `variants` on 200 workers, and 79 to 82% before.

Every sort was checked in full. At each size all the VCFs had the same rows and columns, and each worker checked its own column of one.

### What stops scaling now

Still the cost of each transfer, but it is no longer the hand-over. For these runs the leader logged every event of every transfer.

| `variants`, one run each | 25 workers | 100 | 200 |
|---|---|---|---|
| until the first transfer | 0.16 s | 0.23 s | 0.24 s |
| the shuffle's transfers, for each slot | 252 | 247 | 409 |
| their mean size | 520 kB | 561 kB | 340 kB |
| what a follower takes beyond its bytes, median | 9.9 ms | 10.1 ms | 9.4 ms |
| the same for a convoy's first, which the leader grants | 12.7 ms | 13.8 ms | 13.4 ms |
| from the last segment to the end | 0.8 s | 1.3 s | 1.7 s |

On 200 workers that overhead adds up to 4.8 s a slot, of the 6.9 s above the bound. Connecting, with TLS, takes 8 to 9 ms, but is done ahead and costs a slot nothing.

**Plain TCP needs as long here.** Between idle machines, with a round trip of 2 ms, fetching 350 kB over an open connection took 9 to 11 ms more than the bytes do. Fetching it again
took 5 ms more, and then over a new connection to the same peer 6 to 7. The first try had measured one peer over and over, and so saw only the 5. In an all-to-all every pair is
cold. A follower could hide that only by starting before the transfer ahead has ended, which is the one thing that slots forbid. So convoys took out what was ours,
and **the rest is not fixed**: a job of a few seconds on this network is about twice its bound, and gets worse as its transfers get shorter.

The number of reducers still only trades transfers for the tail. One run each on 100 workers:

| reducers | transfers | last segment in | commit |
|---|---|---|---|
| 12 | 1,848 | 8.8 s | 10.9 s |
| 24, the planner's choice | 2,968 | 9.2 s | 10.6 s |
| 50 | 5,093 | 10.8 s | 11.5 s |

### A slot that waited for nothing

In one of the slow early runs 350 followers were skipped, and four receivers ended up to 3.6 s after the median. When a follower was skipped, those behind it could never be cued, yet each
waited out its own 0.4 s, and the slot with them: 13 seconds of a slot in all. They are now skipped at once (`d94a712`).

**That made no job measurably faster.** By then the machines had calmed down: a logged run skipped 12 followers, and lost no time after them. With only that change, in turn with the runs above, `variants` on
200 workers took 12.9, 13.5 and 13.3 s and `sort` 23.3 and 23.4 s. The smaller sizes were from 0.1 s faster to 0.9 s slower, though their logged runs skipped nobody. It stays because the wait served no purpose.

**A wrong guess:** that six followers were too many, since a run with two took 14.4 s soon after one with six had taken 18.5 s. Two minutes later six took 14.5 s as well.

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

### Again, with convoys

A shorter pass at `d94a712`, with the same clients, for five minutes. Ports were capped at 200 Mbit/s, and undisturbed a `variants` job took 0.7 s.

| fault | for | the longest `variants` job, s |
|---|---|---|
| the leader cut off one way, three times: unheard once, deaf twice | 7 s each | 5.5 |
| round trips of 80 ms, then also 2% loss | 20 s each | 12.2 |
| one worker's packets to the other workers lost, its session intact | 40 s | 4.0 |
| power lost on one worker, then on each scheduler in turn | 3 s each | 3.9 |
| power lost on all eleven within a second of a commit, and again of a confirmed upload | 5 s each | 8.9 |

Nothing was wrong or lost, and no command failed. All 340 jobs committed, each once, and all 370 uploads were confirmed. All 522 reads during the faults were right, and so were all 710
outputs and uploads at the end, when each had two copies. An unsynced file was again gone or empty on every machine.

## Two stages on 192 machines

**The problem.** With two stages, 192 machines had needed 1.7 to 1.8 times the time of their maps, where one host needed
1.2. We repeated that run as the changes to [the layout](layout.md), [the parts](compact-parts.md) and
[unsorted reads](unsorted-reads.md) came in.

Each worker was a virtual machine with one thread and a port of 160 Mbit/s, and there were 24 slots, three schedulers
and TLS. The input was 594 GB of 576 distinct samples in 953 files, with two copies of each. A third of the samples
were in lanes, and one in twenty was unsorted. The result, 1.7 GB of VCF with 919,295 rows, was delivered to an S3 store on
six further machines, whose traffic was not capped. All workers were up from the start. There was no shared core and
no meter, so **these runs say nothing about the peak.** The clusters ran on the same machines and took turns.

| engine | first wave mapped, s | all mapped, s | committed, s | delivered, s |
|---|---|---|---|---|
| `ddf294e`, five runs | 17.7 to 20.3 | 19.4 to 21.2 | 30.3, 30.5, 31.3, 31.2, 32.3 | 41.7, 39.6, 41.5, 42.4, 43.1 |
| with the layout and compact parts (`1ba6dbb`) | 16.6 to 20.6 | 19.3 to 22.8 | 27.8, 26.9, 23.2 | 37.5, 36.7, 32.1 |
| with all of those below | 7.7 to 10.4 | 16.9 to 18.4 | 19.5, 18.6, 19.3, 20.1 | **23.1, 23.4, 23.7, 24.9** |

The last row's program had the changes of `91ee002`, `d4cc4a5`, `3d3f13b`, `6499c2c` and `5d35eef`: cheaper unsorted reads,
indexed pileups, the deflater for wide rows, uploads without a round of gathering, and less control traffic. They were
not timed apart.

Its mapping needed 16.8, 16.5, 17.1 and 17.8 s by the engine's own report, which takes the speeds that it measured. So the
commit came at 1.13 to 1.16 times that, and the delivery at **1.37 to 1.42, which misses the target of 1.30.** By the same
measure `ddf294e` took 1.54 to 1.78 and 2.12 to 2.36. The first run of each had no speeds from an earlier job.

**The layout alone gained little, which we had not expected.** In the second row most waves closed at one instant, shortly
before the maps ended. By arithmetic a large unsorted file took its two holders 12 s, and some pair held two. No order of
work can help that, and no wave can close before it. Only cheaper unsorted reads brought the overlap back.

**What is left** is the delivery: 3.6 to 4.8 s from the commit until the object is whole, with the start of the command. Nothing is
written to the store before the commit, and then 1.7 GB go to six machines. Many parts are under 5 MiB, so they pass through
the store [two or three times](compact-parts.md#s3). We did not trace those seconds. An upload is invisible until it is
completed, and its chunks need numbers but no offsets, so finished waves could be uploaded before the commit.
That was [built afterwards](delivery.md#uploading-before-the-commit).

**Checks.** Twelve of the thirteen outputs were read back, and all had the same text after their `##` lines. In two, three samples'
151,891 expected rows were compared with the generator's own counts, and none was missing or wrong. In one further run of the last
program a worker lost its power at 16.8 s, when about 95% was mapped. The job mapped 769 MB again, committed at 20.9 s, was
delivered at 25.1 s, and had the same text. It is one of the thirteen.
