# Four nights on 240 separate machines

**The question.** Commit 7fc86f04 had never run on separate machines, and no night through a cohort store had been seen to end on them. The last run there had damaged input
and a poor network. With sound input, and counting from the moment when the new files lie on the disks, where do the nights spend their time? Do they survive a real loss of power?

**The set-up.** There were 240 workers of one core and 4 GiB in eight racks, with ports capped at 1 Gbit/s, 29 slots and TLS. Three schedulers, the client and six machines of SeaweedFS had four cores each.
Round trips took about 2 ms or more. There was no shared core and no meter, so these runs say nothing about the peak of transfers. Traffic passed tunnels that use the machines' own cores.
Long transfers carried about 64 MB/s each, or half of a slot; plain TCP was not measured beside them.

The input was 1.29 TB in 5,760 sorted BAM files, each on two machines in two racks. 480 people stood for those samples under twelve names each, so the jobs had `--allow-duplicates`.
The VCF had 3.4 GB. **The limit** is Tm, the engine's own figure from the speeds that it measured. Every machine read its counters from `/proc` each second.

## Where the time went at 7fc86f04

These are single runs, but for `run --adopt`, which ran twice.

| | `data adopt`, then the whole VCF | `run --adopt` | A rack and the leader are lost at 28 s | A store's first night |
|---|---|---|---|---|
| The adoption before it, s | 13 | none | not counted | 13 |
| **Delivered, s** | **50** | **159, 158** | **172** | **123** |
| The limit, s | 37 | 36, 37 | about 40 | 33 to map; 28 for its 103 GB at the full rate, or 56 at 64 MB/s |
| ÷ the limit; with the adoption | 1.35; 1.7 | **4.4, 4.2** | **3.5 times the undisturbed night** | **3.7; 4.1** of the mapping |
| Mapping ended on half, 90% and all of the machines, s | 39, 39, 39 | 73, 101, 119; 77, 119, 127 | 54, 67, 79 | 33, 33, 33 |
| Committed, s | 46 | 131, 143 | 151 | 101 |
| Up to the 90%: computing | 87% | 58%, 52% | 55% | 85% |
| the tunnel, and time that the host took | 10% | 9% | 8% | 11% |
| waiting for the disk | 0.1% | 0.1% | 0.1% | 0.1% |
| idle | 3% | 33%, 39% | 37% | 4% |
| Idle after the 90% | 83% | 83%, 79% | 79% | 79% |
| Slots that were busy; that the job's bytes filled | 19; 0.3 | 24, 22; 2.6, 2.9 | 29; 0.3 | 26; 8 |
| Input that was mapped again | none | **800 GB, 809 GB** | 16 GB | none |

The adoption of 13 s was timed once, before the store's first night. These disks give over 800 MB/s, so on slower ones it costs far more: the manual has 32 s beside a night of 27 s.
The client was also summing two earlier outputs during that first night, which may have slowed its delivery.

A second night added 60 files to that store in 2.4 s, and delivered its changes in 5.9 s more. A night without new files took 2.2 s.

**Why the last ones were last.**

- **The whole VCF has no tail of maps.** Its last 11 s are two stages of small transfers, and the delivery. 138,000 transfers of 5 kB kept 19 slots busy.
- **`run --adopt` undid its own work.** With no fault, it began about 1,600 files again from their other copies. The machines that were left with whole files then finished alone.
- **After the rack's loss the night waited for repair.** Its own 300 MB of shuffle stood behind temporary replicas for 80 s, while the status said "1 s to go".
- **The store's first night was mapped after 33 s.** In that time its slots carried only 0.5 to 1.2 GB/s. Then the machines were idle for a minute behind the shuffle and the second copies. At last 77 of the 240 summed for 11 s, and the delivery took 21 s.

## What held

- The first `run --adopt`, the whole VCF and the night with the lost rack gave the same text. 1,065,632 cells of four outputs were compared with the generator's counts, and none was wrong.
- All workers and schedulers lost their power in the middle of a store's first night, and unsynced writes were dropped. That night committed after 193 s, with the same sites. Outputs from before were right afterwards.

## What else was seen

- That night had `--reuse none`, and after the loss of power it took in all files again, though it had committed a batch.
- Workers were called sick eight times, for ports that "carry only" 0.05 to 60 Mbit/s. The network may have been at fault.

## The next question

Long transfers carried 64 MB/s through ports of 125 MB/s, and pieces of 335 kB held their slots for 11 to 18 ms. Is that the machines' limit, or ours? One host cannot say, since it has
no such network. Thirty-two machines with four slots can: they time plain TCP between pairs, and then the same nights.

| Plain TCP without TLS, 16 pairs of idle machines | Result |
|---|---|
| One stream | 58 to 79 MB/s for eight pairs, and 114 to 124 for the other eight |
| Four streams between the same two | 96 to 124 MB/s for 14 pairs, and 67 and 68 for two |
| A round trip | 0.9 to 3.8 ms |
| 335 kB and a reply of one byte, on a connection that has idled for 20 ms | 5.2 to 13.6 ms |
| The sender's core, during one stream | 11 to 54% |

So the limit is mostly the network's. On two slow pairs the round trip rose to 19 and 28 ms under one stream, with the socket's window far from full, so the tunnels queue. Several streams would carry more, but a slot
stands for one flow through the switch, so we did not try that.

## After the work

**The question.** The simulator says that shared copies, repair's half of the time, larger rounds and a price for transfers shorten the four nights. It was wrong about them before, and neither it nor 32 machines show
the 138,000 transfers. So the same 240 machines run the four nights again, once with a first build, whose results guide the rest of the work, and then with the last in turn with the old one.

The first build's machines mapped a third slower than the others, so its figures are only in the pages of the four changes: [shared copies](sharing-unproved-copies.md), [repair](sharing-time-with-repair.md),
[the store's first night](a-stores-first-night.md) and [small transfers](small-transfers.md).

Then 694b8602 ran twice, 7fc86f04 once, and 694b8602 again, on one set of machines. Each adoption began with new nodes, touched files and empty page caches. The rack and the leader were stopped with SIGSTOP, 28 s into a second job.
406,000 cells of twelve outputs were compared with the generator's counts, and none was wrong. Those of the undisturbed whole VCF were not among them. There was no meter, so these runs say nothing about the slots.

| | `data adopt`, then the whole VCF | `run --adopt` | A rack and the leader are lost | A store's first night |
|---|---|---|---|---|
| 7fc86f04, delivered, s | 44.6 | 129 | 171 | 123 + 18 |
| **694b8602, delivered, s** | **40.2, 43.9, 82.3** | **56.1, 55.4, 60.5** | **99.8, 79.5, 117.8** | **89.8, 94.2, 93.9** + 18 to 19 |
| The target | 44 | 50 | 75 | 80 in all |
| The limit, s | Tm: 31, 33, 30 | Tm with the hashing: 45, 45, 47 | about 40 | 31 to map, and 26 for its 48 GB at 64 MB/s a slot |
| ÷ the limit | 1.3, 1.3, **2.8** | 1.3, 1.2, 1.3 | **2.5, 2.0, 2.9** | **2.9, 3.0, 3.0** |
| Mapping ended on half, 90% and all, s | 33, 33, 34; 36, 36, 36; 32, 33, 33 | 48, 48, 48, twice; 52, 52, 52 | 45, 56, 67; 45, 56, 63; 51, 73, 79 | 29, 29, 31; 29, 31, 31; 31, 31, 33 |
| Committed, s | 36, 41, 62 | 53, 51, 56 | 76, 72, 103 | 62, 64, 68 |
| The same at 7fc86f04 | 42 | 120 | 156 | 102 |
| The delivery after that, s | 1.7 in the second, and 19 in the third | 3 in the last two | 23, 7, 14 | 28, 30, 24; it was 21 |
| Up to the 90%: computing | 84 to 88% | 84 to 89% | 50 to 62% | 87 to 89% |
| the tunnel and the host | 8 to 11% | 9 to 10% | 7 to 11% | 10 to 12% |
| waiting for the disk | 0.1% | 0.1% | 0.1% | 0.0% |
| idle | 4 to 5% | 2 to 6% | 30 to 39% | 1% |
| Idle after the 90% | 79 to 88% | 86 to 87% | 72 to 78% | 74 to 77% |
| Input that was mapped again; at 7fc86f04 | none | none; 529 GB | up to 49 GB; 30 GB | none |

The adoptions took 18 to 29 s. The first night was not run on 400 machines, since the targets did not hold.

## What stands in the way

- **The whole VCF met its target twice, and then took twice as long. That is a regression.** While the third job was planned, the median worker's round trip was 18 ms in place of 3. The planner took three of those for each transfer, expected
  82 s of its stages, and chose one stage, whose estimate charges nothing for its 57,600 pairs. So it shuffled 29 GB in place of 0.6. [Both plans now pay](bugs/slow-round-trips-choose-one-stage.md) the same for a transfer.
  The gain over 7fc86f04 is small in any case, at 1.30 and 1.35 × Tm against 1.30.
- **`run --adopt` is computing.** Hashing two copies beside the maps raises Tm from 31 to 45 s, of which BLAKE3 itself should need 2. Most of the rest is the kernel's time, and has not been profiled. It now beats adopting first, which takes 62 s at best.
- **After a rack's loss, a few holders map alone.** They had shared most with that rack, and their one core serves no faster than it maps, so the maps end 18 to 28 s after the median's. The delivery then takes 7 to 23 s, which is not traced.
- **The store's first night** commits a third sooner. But its delivery is slower than it was, which is not traced, and its sums still wait for the whole shuffle and use 77 machines. Its bytes fell from 105 GB to 48,
  and [much of that](a-stores-first-night.md#what-each-change-gains) is owed to this input's repeated people.

## On one host

Both builds ran in turn on 32 cores that ran nothing else, with seed 880417. Every answer was right, and transfers never outnumbered the slots.

| | 7fc86f04 | 694b8602 |
|---|---|---|
| `first-night`, delivered, s | 57.4, 56.6, 56.4 | 51.9, **72.6**, 52.4 |
| Its transfers | 36,000 | 15,300, 10,000, 15,300 |
| Its CPU seconds | 360, 380, 369 | 275, 239, 271 |
| `rack-loss`, delivered, s | 32.5, 32.1, 34.1 | 30.2, 31.1, 33.0 |
| Its undisturbed night | 26.4, 27.2, 26.7 | 26.5, 26.7, 26.7 |
| The adoption before that | 34 | 33 to 34 |

The run of 72.6 s has fewer transfers, so it had another plan. Its logs were not kept.
