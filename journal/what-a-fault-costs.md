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
The job is not failed, as it is after a panic, since that hang came from a passing state. A job that hangs every leader therefore still needs a person.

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
