# Sharing the slots' time with repair

**Problem.** On 240 machines of one core, a night that lost a rack and its leader after 28 s was delivered after 172 s, where an undisturbed one took 50.
Its maps ended after 79 s. Its own 300 MB of shuffle then [stood behind stand-ins](bugs/small-transfers-wait-behind-stand-ins.md) for over a minute.

Users took turns by bytes, at the instant when both ports of a batch were free. But a job is a chain of steps, each of which needs nearly every port for a millisecond,
and repair always has a file waiting. It took whatever the job left for a moment, and kept it for two seconds.

## The rule

Repair has an account of time. It grows while repair holds more than half of what it could use, and shrinks while it holds less.
While the account is not overdrawn, a copy gives up any port that a short transfer waits for, as soon as it has reported progress. When it is overdrawn by half a second,
repair goes before everyone until it has made that up. One slot in eight stays free while short transfers come. Last copies pass all lesser ones, in the queue and in the slots.

| Option | Outcome |
|---|---|
| While a job has had fewer bytes than repair: keep a quarter of the slots free, serve the job first, leave it its ports, and yield after 0.2 s. | An earlier trial. The simulated night fell from 79–95 s to 57–60 s, but repair moved 1 to 3 GB meanwhile. After a rack's loss every stand-in is a last copy, so that will not do. A long job would also have had more bytes than repair. |
| Half of all slots as repair's due. | Not tried. Three copies can never hold that much, so they would never stand back. |
| Half of what repair could use, by the ports that it waits for. | Chosen. That is an upper bound, so repair goes first for three seconds at most before the debt is forgiven. |
| No debt: go first as soon as it is behind. | Not tried. Repair would fall behind while a copy stops, and take the port back before the job had used it. |
| Take a port back as soon as nothing waits for it. | Our first version. Beside two copies, 40 steps took 17 s in place of 4, since the port was free between any two steps. It is now left alone for half a second. |
| Keep repair off the machines whose maps lag. | Built and removed. Four seeds on 80 workers gave the very same times, and on 240 the maps ended after 57.2 s with it and 56.9 s without. Few mappers lag the median of those that still work. |

## What each change gains

This is `machines-240-rack` on 80 workers, with twelve files on each pair of holders as on the real machines, and transfers that take 70% of a core, which was a guess.

| Seconds, with seed 1 and seed 2 | Mapped | Delivered | All 480 files have two copies |
|---|---|---|---|
| Turns by bytes | 63.1 | 99.4 | 234 |
| The account | 65.4 | 68.3 | 233 |
| And ports are left alone for half a second | 65.6, 61.2 | 68.6, 63.9 | |
| And no wait for the lost rack | 61.6, 58.0 | 64.1, 62.7 | |
| And busy workers read from no laggard | 54.4, 49.7 | 56.7, 55.8 | |

On all 240 workers the last row was mapped after 57 s, committed after 61 s and delivered after 69 s. Its 1,440 files had two copies after 281 s.

The other numbers hardly matter. With a lane of one slot, two or three of the ten, the second row was delivered after 66.8, 68.3 and 66.9 s. A lead of up to 5 s changed nothing, and twice the debt gave 68.0 s.

**The wait for the rack.** A new leader kept every worker idle for six seconds, since reducers held segments whose mappers had not come back. That is meant for workers that are slow to find it,
but those are late one by one. If all have come but for whole racks, the job now goes on after two seconds. A single worker that is lost with the leader still costs the six.

**Reads from laggards.** The holders that shared files with the lost rack lag, so busy workers read from them. Those reads filled every slot for four seconds, and took the cores at both ends.
On the real machines a holder that served 64 MB/s fell from 180 to 50 MB/s, so its core serves about 90 MB/s. Busy workers now read nothing from a holder of one thread that maps faster than that.
The leader does not know a worker's cores, so this also spares one that was given one thread of many. The first trials, in the table, left out all such reads.
With transfers that take half as much of the core, leaving out every read gained 4.4 and 0.3 s. Reads of a third of a second gained 0 and 0.7 s, and keeping half of the slots from them no more.

## What it costs

Without short transfers, repair has every slot, as before. Beside them it leaves an eighth free, or one of two, and a copy that is cut short holds its slot for about 0.15 s in vain.
Beside three users who want all ports all the time, it holds half of the slots' time and copies for at least two fifths. In the night above it ended no later, since the job was out of its way sooner.

Third copies are offered only half of the slots while there is other work. So beside a job that fills the switch with short transfers they are sure of only a quarter.

A copy keeps the urgency with which it began. One that becomes a last copy on its way is not moved up.

## What is left

On the 240 simulated workers, all but 13 had mapped their part after 49 s, and three went on until 57 s. Those had shared most with the lost rack, and a core that serves their input is slower than one that maps it.
`the_maps_end_soon_after_the_loss_of_a_rack` is expected to fail for that reason. Its 55 s were a guess, and it takes 56.9.

With seed 1, `customer-rack-and-leader-lost` commits after 1,427 s and is delivered after 1,465 s, where it took 1,605 and 1,642 s. The undisturbed night takes 1,376 and 1,389 s.
So the loss costs 76 s in place of 253, and the 44 s of 9f91f8c7 are not won back. The delivery ends 38 s after the commit in place of 13, as it did before this change. We have not traced that.

**On the real machines the target of 75 s is missed.** One run took 132 s, on slower machines, whose undisturbed night took 61 s. That build still kept repair off laggards.
The time from the last map to the commit fell from 72 s to 17 s. But the maps ended after 69, 95 and 109 s on half, 90% and all of the machines.
The first wave closed only after 78 s, so the survivors seem to have had no finished wave, and mapped again all that the rack had mapped. Idle workers read 11 GB from them, and the slots were full throughout.
We did not try to keep those reads from holders of one core too. In the simulator that gained 0.4 and 0.2 s.

## Only copies

CI showed that the rule for holders of one core also left the holders of only copies alone: `busy_workers_relieve_slow_holders_of_only_copies_and_no_others` failed. Such input can be spread far more unevenly, and relieving it
[shortened a real night](what-a-fault-costs.md#holders-of-only-copies). So the rule now holds only for input that has several copies, as all of the 240 machines' has.
