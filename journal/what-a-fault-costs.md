# What a fault still cost, scene by scene

## The problem

A leader once [stood still for 190 s](hashed-reads-and-samples.md#a-leader-that-never-answered-again), and nothing replaced it. Most scenes of `sluice-lab bench failures` had never been run.
We ran all 30, and traced the worst with `SLUICE_LOG=sluice_worker=debug,sluice_slots=debug`. No answer was wrong, and no scene had more transfers than slots.

## A stuck leader

Raft has threads of its own, so a leader whose own thread loops keeps its term. The nodes give it up after 15 s, and find nobody else.

| Option | Why it was or was not taken |
|---|---|
| Hand over to a follower, and live on. | The thread cannot be stopped, so that scheduler could never lead again. A single scheduler has no follower. |
| Exit. | Only systemd would start it again. Slurm's script and a local cluster would not. |
| Execute the program again in the same process. | Taken. It is the same as a crash and a restart. |

The limit is 60 s of the thread's own time: processor time while it runs, and the watchdog's looks while it is blocked. So a paused process is charged one look, and an overloaded one only what it was given.
A sound step [once took 45 s](where-the-time-goes.md), and every successor would have had to take it too. So each restart doubles the limit. It also drops `--force-join`, `--presume-lost` and `--restore`, which are meant for one start.
The job is not failed, as it is after a panic, since that hang came from a passing state. A job that hangs every leader [is now failed at the second time](bugs/job-hangs-each-leader.md).

## What the traces showed

Seconds are those added to the night. The faults lasted 15 or 25 s. Unless said, the figures are single runs of a development build with `--untimed` on a busy host, whose calm night took 16 to 19 s, or 2 to 4 s where the store is read from disk.

**A rolling restart had two causes.** We had blamed the hashing, and that was wrong.

| Cause | Change | Added seconds |
|---|---|---|
| | None | 3, 18; on the quiet host about 6, 17, 20 |
| A worker's finished files were mapped again as soon as it had left, though it was back with their runs a second later. | The runs of a worker that was stopped on purpose are waited for, for 4 s at most. | 0, 10, 11, 13 |
| Each restart took segments from the night's append, which could end only between two restarts. | A stopping worker stays while that batch is written, for 10 s at most. | 1.9, 2.0, 2.9 |

Our first try kept only the adoption's files with their workers. The night then mapped them again instead, so the rule moved to the questions about kept runs, which both use.
In the simulated biobank, restarts near the end of the maps have the new files read 1.03 times in place of 1.11, and the night commits after 118 s in place of 135. Earlier restarts still cost the long splits that are under way: 1.12 to 1.17 times.

**A slow disk held up each step anew:** the index, the append, its copies, the version, and four rounds of the delivery. No verdict was reached for seconds, since little is read.

| Change | Simulated biobank with one stuck home: seconds added to the commit | `worker-slow-disk` |
|---|---|---|
| None | 137 | 14, 16; on the quiet host 6, 6, 16 |
| Once three quarters of the ranges are done, one that takes four times as long as any of them, and a second, goes to another home too. | 29 | |
| A worker that was raced is a *straggler* for 20 s, and later steps prefer other homes. | 14 | 6 |
| Ranges leave it before they are reduced, and copies and the delivery read from other holders. | not measured alone | 7, 10, 19 |
| It is not chosen to read the delivery back, which had taken 17 of those 19 s. | | 3.6, 4.4, 4.7 |

Analysts' questions have such a memory already. The night does not use theirs, since an analyst can make a worker seem late.

**One full disk** ended the whole step that maps ahead of the night, by a rule that was meant for a store's blobs. All files were then hashed and mapped again. The step now goes on: 0 and 4 s, in place of 9 and 11.
It still ends once over a quarter of the workers can take no work. When all 16 disks of the simulated biobank filled for a minute, the files had gathered on the last to fail, which then hashed and mapped them: the night took 611 s, and takes 165.

**A slow port** was sent the second copies of segments, which queued for it and then held a sender that the night needed. They are now withdrawn: 1, 5 and 7 s, in place of 12.

**With the leader's rack,** the repeated `data add` waited 2 s for the lost workers, since `--expect-workers` took them for late starters. Workers that bring the runs of an interrupted adoption now end that wait.
The maps resume at 8.1 s in place of 10.2, and the eight workers that are left need 16 s for the rest.

One question there took 14 to 18 s. A burst after the election used up the room for small answers, and the slots were held for the silent rack. Such an answer is now asked for once more when there is room. The slowest took 3.6 to 3.7 s in four runs.

**A leader that no worker reached** refused 85 questions of 125, since their ranges seemed lost, until it handed over after 10 s. It now lets them wait if all workers have left in the last 12 s. None failed, and the slowest took 13 s.

## Archived files

The leader asked about each deleted copy every 3 s, and reviewed every file that was short of copies, though no stand-in can be made of one that has none. It now seeks deleted copies at about 300 a second, as it does on shared storage, and reviews those files only after news of a copy.
With 20,000 deleted files on four workers, the idle leader took 21.0 s of CPU in 130 s before, and takes 1.9 s now, although only the old build was fully optimized. We did not measure the two changes apart. A file that is brought back among so many is noticed within four minutes, and jobs do not wait for that.

## Holders of only copies

On 400 machines, busy workers [stopped relieving five lagging holders](where-the-time-goes.md#after-it) once short transfers held all slots. The simulator shows that only if each transfer costs its slot some milliseconds, and a holder has far more input than the rest.
Our first tries, with a long round trip or a slow disk, showed nothing: the first leaves slots idle, and a slow disk has no bytes to spare.

Reads from a lagging holder may now take half of the slots though none is idle, if the job's bytes need under a tenth of the switch's time. And a remote read goes before the job's segments, as a broadcast does.
These are simulated seconds until the maps end and until the delivery, as means of three seeds of `machines-64` or `machines-192` with 12 waves:

| Workers, slots, milliseconds a transfer, the holder's extra shares | Before | Reads go first | No idle slot is needed | Both |
|---|---|---|---|---|
| 64, 8, 0, 2.5 | 60, 61 | 60, 61 | 60, 61 | 60, 61 |
| 64, 4, 25, 2.5 | 75, 84 | 75, 84 | 69, 82 | 63, 83 |
| 64, 4, 25, 3.5 | 110, 114 | 109, 113 | 102, 106 | 98, 103 |
| 192, 24, 12, 2.5 | 93, 103 | 94, 103 | 82, 100 | 72, 98 |
| 192, 12, 8, 2.5 | 90, 95 | 86, 94 | 82, 93 | 71, 90 |
| 64, 4, 50, 2.5, with 4 waves | 69, 89 | 69, 90 | 68, 90 | 62, 93 |

**The delivery gains 10% at best, and loses 4% in the last row.** Where the round trips alone fill the slots for longer than the maps take, the shuffle is the critical path, and the reads only delay it.
The run on 400 machines had 80 s of those. So most of its tail needs fewer transfers, which the plan would have to choose. This was not run on real machines.

## Where the targets stand

"Before" is the worst of three runs of 33f73e0a on a quiet host, less a calm night of 16 s, or of 1 s for the slow disk. "Now" is the worst of so many runs on the busy host, less that run's calm night. The two columns therefore compare only roughly.

| | Target | Before | Now | Runs |
|---|---|---|---|---|
| A worker is killed, or paused: seconds added | 3 | 3.8, 3.5 | 1.0, 1.1 | 1 |
| Its disk is slow | 3 | 16 | **4.7** | 3 |
| Its port is slow | 3 | 14 | **7.1** | 3 |
| It loses packets | 3 | 10 | 1.3, with nothing changed for it | 1 |
| Its disk is full | | 18 | 4.0 | 2 |
| A rack is cut off, or killed | 7 | 6, 17 | 4.8, **7.4** | 1 |
| A third of the workers are reclaimed, without and with notice | 7 | 16, 12 | **85, 39** | 1, 2 |
| The leader's rack is lost | 10 | 11 | **11.7**; the best is 8.8 | 5 |
| A rolling restart | 4, and no blob is copied | 20 | 2.9; copies were not counted | 3 |
| 99% of questions, under a fault of a worker or a rack, s | 1 | 0.7; 1.7 with a third reclaimed | 0.6; **1.1** with a third reclaimed | |
| The slowest, with the leader killed | 3 | 2.5 | 1.8 | 1 |
| with its rack | 4 | 18.6 | 3.7 | 4 |
| with the leader stopped on purpose | 0.5 | **0.7** | 0.43, with nothing changed for it | 1 |
| Old input that a loss or a drain reads or copies | none | not counted | not counted | |
| One range loses all homes: input read ÷ a full count | 0.01 | **1** | **1** | |
| `rack-loss` and `congested-loss-late` over their calm runs, simulated with seed 1 | 1.15, 1.05 | 1.06, **1.08** | 1.06, **1.08** | 1 |

The scenes without a target all ended with right answers. A leader that is paused or cut off costs about 4 s, and its questions up to 3.8 s. While all disks are full, or a scheduler is missing after a cold start, the night waits for the fault's end.
At ten times the questions, the busy host refused two thirds of them, and the quiet one answered 99% within 0.7 s.

## What is left

**A third of the workers from all racks can be all three homes of a range.** That was the run of 85 s, in which the questions about those ranges failed and the night counted all files again. The earlier versions lose those ranges for good: three machines in three racks are more than P3 promises. [Rebuilding one range](planned-stops.md#not-solved) is not built.

**A drain of several workers can stall `data add`.** Both builds once stood still until the 30 s of `HASHING_IS_STUCK_AFTER` were over. We think that all three readers of some file were draining. That cause [has since been fixed](bugs/adoption-waits-for-draining-readers.md).

**A slow disk** still costs the 2 s before a split is overdue. A copy that only it can send also holds its receiver's port for 4 s.

**With the leader's rack,** the nodes need 3 s to give up a silent leader, and the lost workers do not help when they return, since they have not listed the files.
