# Mixed ports and uplinks

## The problem

The slot table knew one port rate and one switch. A transfer through a slow port held a whole slot. With half of 24 ports at a tenth of the rate, a sort of 60 MB took
129 to 141 s in place of 17, and used 12% of the switch. A replay of simulated schedules on ten racks found that 7 to 24% of the bytes between racks would cross an overfull uplink.

## The roofline

`sluice-lab bench mixed-ports` sends 117 MB through a core of 7.2 MB/s of payload, which takes 16.4 s. A slow port needs 10.5 s for an equal share of the input,
and the output's second copy cannot begin before the shuffle ends, and needs 8.4 s. So equal shares give 18.9 s. Less is possible where a file has a fast holder too.

## The rule

A transfer weighs as much as its slower port, and is admitted if every link on its route has room. With equal ports and no uplinks that is the old table: a weight of one, two ports and the core.

| Question | Options | Choice |
|---|---|---|
| Is a transfer within a named rack free of the core? | Always; or only if the rack's uplink is stated. | The latter. A rack may be only a power supply, and naming it must not break the promise. |
| How is a sender paced? | Pauses between writes; or `SO_MAX_PACING_RATE`. | The kernel. A write is several packets, which would leave as a burst, and the kernel also paces a process that is paused. Pauses were not tried. |
| Which transfers share a chain? | Any with one receiver, each holding its own uplink while it waits; or only those with the same weight and trunks. | The latter. Six waiting members would book two whole uplinks of three slots. |
| May a port be faster than the full rate? | Refuse it; or let it weigh more than a slot. | The latter, since the manual used to say that the schedulers should be given the slowest rate. |
| What does a new leader know of a changed rate? | The log, which may lag. | A machine gets no transfer until the log has its place. |

## What each change gains

These are single runs of `mixed-ports` with seed 1, of a build at `opt-level = 1` on a busy machine. Equal ports took 17.3 s.

| Change | Seconds | What was then in the way |
|---|---|---|
| Admission by weight (58e751f8) | 30.5 | Slow machines still reduced, and received copies. |
| Reducers, copies and input by ports (a8931065) | 24.3 | Slow ports stood idle for a fifth of the time. |
| Light transfers may pass for a second, and no input is stolen through a port that is the limit (4861bb29) | 22.1 | One slow machine mapped 3.0 MB, and others 2.0 or less. |
| Splits are sized by what the port can send | 21.6 | Files whose holders are both slow. With seed 2 it took 18.8 s. |

With all of them, seeds 1 to 3 took 1.25, 1.18 and 1.07 times as long as on equal ports, on the same busy machine.

`racks` was run there only at a fifth of its size (`--size 2GB --samples 400 --port-rate 1Mbit`). No uplink had more than its 3 transfers. Three runs took 1.17, 1.18 and 1.48 times the map time. Three of
`congested` at that size took 1.16 to 1.23, and two of the earlier build 1.14 and 1.42, so the machine's load hides any difference. On 60 workers `exchange` took 23.4 to 24.2 s, against 23.5 to 24.0 s before, and `failover` 27.1 to 27.7 s, against 27.4 to 27.9 s.

In the simulator neither the plan nor the uplinks hold `racks` up. With seeds 1 to 6, `sluice-lab simulate lab-congested --racks 5 --uplink-slots U` gives:

| Uplink's slots | Delivered ÷ map time | Seconds that the busiest link needs, of 25 |
|---|---|---|
| none stated | 1.05 to 1.10 | 5.0 to 5.1 |
| 3, as in `racks` | 1.04 to 1.08 | 4.3 to 4.5 |
| 2 | 1.07 to 1.17 | 5.9 to 7.4 |
| 1 | 1.36 to 1.48 | 11.8 to 16.8 |

With one slot the link's bytes would still fit into the map time, but 9 to 12 s pass after the last map.

Keeping to the uplinks costs little at full size. These are single seeds of `sluice-lab simulate NAME --racks R --uplink-slots U`, in seconds until the delivery.

| | no uplinks | 10 slots | 5 slots |
|---|---|---|---|
| `customer-16` in ten racks | 104.9 | 103.4 | 104.6 |
| `biobank-night` in eight | 141.2 | 142.0 | not run |

Placement by uplinks and broadcasts by racks were not measured by themselves.

## What failed

**Keeping a heavy transfer's place at once** (58e751f8). It seemed the plain way to prevent starvation. But some heavy transfer is nearly always waiting, so each light one
waited for two or three of them, although the 0.6 of a slot that they could not use stood empty. A slow port cannot make that time up. Now a transfer keeps its place only after a second.

**Trying each sender's partners until a link rules them out** (58e751f8). With uplinks, a full core no longer ends the search, since a transfer within a rack needs none of it. So every
report searched all senders, and nearly always in vain. `bench slots --workers 400 --racks 10 --uplink-slots 8` was stopped after 40 s of CPU, where one switch takes 2.1 to 2.5 s. Now an uplink that is booked up
masks all of its ports, and each flow remembers which senders may still have something for their own racks. That takes 9 s, with a quarter of the ports slow.

**Preparing whatever finds all of its trunks free.** A transfer between racks needs two uplinks at once. Another flow that took each as soon as it had room starved it for as long as that flow lasted.
Now the flows behind a starved one leave it the last booking of every trunk. A trunk can be booked for a slot more than it carries, so they can still fill it.

## A rack that is lost with the leader

A new leader holds two slots for each worker that it has not heard from, since that may be paused with packets queued on a crawling port. Forty such workers idled all slots for 17 s.

Where the rack's uplink is stated, the old leader cannot have given them more than that carries, so the core is held for twice the uplink. That alone gains nothing: their transfers could have gone
to any other rack, so every uplink would be held in full. Therefore each worker that joins lists the transfers that it left unfinished, and an uplink is held only for those whose senders have not spoken.
In the lab, with a rack paused and the leader killed, an upload ended after 4.1 s.

Without stated uplinks nothing has changed. Two silent workers may be sending to each other through the core, and nobody else can know. Taking a silent rack for a dead one would end the wait, but it is a guess, and would weaken the promise.

## Not done

- `sluice probe` does not measure uplinks.
- The planner sees the one switch that is most like the network. It does not know that a slow sender limits a job, until an earlier job has shown it.
- The parts of a broadcast may cross uplinks several times while they are gathered.
- A job's bound leaves out its reads of shared storage, also where they cross the switch.
