# The layout of waves and reducers

**The problem.** Two stages hid the shuffle behind the maps on 100 workers, but not on 400, nor on 192 separate
machines: those took 1.7 to 1.8 times the map time Tm. The timelines showed why. Unsorted files held every wave until the
maps ended. The same few reducers did all waves, so they were chosen before any size was known. The copies waited for the
whole shuffle, while half of the slots were idle.

Unless it says otherwise, each figure here is the time to delivery ÷ Tm in [the simulator](simulator.md), as the mean of
two to six seeds. Differences under 0.02 are noise. The trials assumed parts of 1.1 bytes a cell, unsorted reads at 2.2
times the CPU of sorted ones, and no rendering.

## Many narrow waves

Every mapper sends every reducer of a wave one transfer, so a job has mappers × waves × reducers of them in each stage.
A transfer holds its slot for a round trip whatever its size. On the separate machines that is 3 ms, for a payload that
needs a tenth of it.

**We expected to need many more reducers in each wave, and were wrong.** What has to be large is the number of ports
that receive at once. If each wave has other reducers, neighbouring waves fill the switch together, and each can be narrow.

| waves × reducers of the two stages | `congested-400` | | 192 machines |
|---|---|---|---|
| 2 × (32 + 48) | 1.44 | 3 × (16 + 24) | 1.39 |
| 4 × (20 + 32) | 1.39 | 6 × (24 + 32) | 1.49 |
| 4 × (16 + 24) | 1.40 | 6 × (12 + 16) | 1.33 |
| *with the sample and the copies below:* | | | |
| 8 × (4 + 8) | 1.34 | 8 × (8 + 12) | 1.28 |
| 8 × (6 + 12) | 1.28 | 12 × (6 + 8) | 1.26 |
| 16 × (4 + 6) | 1.30 | 16 × (4 + 6) | 1.29 |

We found this by accident. Our own sweeps stopped at eight waves, and the planner's new model proposed sixteen. That
model (`plan/src/stages.rs`) follows each wave from its close through the switch. It takes the round trip from the
first maps, as the least time by which a report followed its order, besides the map itself. A further wave costs each
file one more split, which delays the maps by 0.1 to 0.2%.

A wave's reducers are the fast workers that have had least to reduce. Letting the two stages share their reducers, as
they did for the sake of kept connections, cost 0.03: one wave's answers then queue before the next wave's alleles.

Shrinking waves gain less than we had thought where the switch is the limit, since it is then never idle at the end.
With the last wave half of the first, `congested-400` gained 0.01. With growing waves it lost 0.1.

## The sample was mostly of the files' beginnings

A job with bound hints mapped its files from their starts, so the sample had more rows and bytes there, and the last wave
came out up to three times as large as the first.

| | `congested-400` | 192 machines |
|---|---|---|
| as it was | 1.40 | 1.40 |
| rows weighted by how many runs span their place | 1.36 | 1.37 |
| 16 small pilot splits for each worker, as other jobs have | 1.35 | 1.31 |
| **4 large pilots for each worker, unweighted** | **1.35** | **1.31** |
| those, and the weighted rows too | 1.36 | 1.31 |

The large pilots cost the maps least. A small input gets none.

## Copies

A copy waited while there were fewer idle slots than receivers with something waiting. That counted the receivers that
already had a slot. Counting only the others gained 0.015 on `congested` and on the 192 machines. A copy also kept off the
port of any sender with a segment waiting, which in a job with waves is every worker. Letting it through while the
receivers have many other senders gained 0.03 on `congested-400`.

## Unsorted files

All holders now map an unsorted file first, whatever their shares of it, which gained 0.02 to 0.03 on the 192 machines.

## Smaller parts

With three reducers in a wave, one hot site could make a part of 1 MB, whose copy ended the job. Dividing each reducer's
range into parts of 0.1 s, where it was 0.3, took `congested` from 1.070 to 1.056 over twelve seeds.

## Control traffic

The control bytes of `congested-400` go with the number of transfers. The planner chooses about 59,000, and the target of
35 MB would, by arithmetic, need fewer than 40,000. In the simulator that takes 1.34 to 1.38 times Tm, where 59,000 take 1.27. We kept the
time, and miss that target.

## Tried, and not kept

| | |
|---|---|
| Weighing unsorted bytes by their measured cost, in the shares and the speeds | 1.31 against 1.30 |
| Once all have started, having every holder help with the front wave | no change in any of three shapes |
| A smaller weight of the rows in the bounds, against the noise of their sample | 0.09 worse, since the bytes were the more biased |
| Relays that gather the segments of eight mappers | Not built. By arithmetic they save 4 s of round trips on the 192 machines, and add 3.7 s of bytes. |
| Broadcasts before all other transfers of their job | 1.07, 1.25 and 1.28 on the three shapes, against 1.06, 1.24 and 1.29 |
| Copies before the shuffle, so that a late loss finds more waves safe | no change, with a loss or without |
| A worker with two unsorted files taking the larger first | 1.25 against 1.24 |
