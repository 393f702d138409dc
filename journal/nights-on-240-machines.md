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
