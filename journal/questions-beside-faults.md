# Questions do not wait behind a fault

## The problem

An independent test dealt faults to a cluster that answered eight questions a second. No answer was wrong, but 1% of them took up to 25 s beside a worker that lost packets or that no client could reach, and 21 s when the leader's rack was lost.
An answer of under 1 kB needed a slot and a connection of its own, and a step waited a second or more for its first holder. The floor is the time to notice: a round trip for a worker, and an election of 1.3 s for a leader.

## The choices

**A small answer travels with its worker's report.** Its size is not known when the step is ordered, and the leader must keep all such answers to 1% of the core's rate.

| Option | Why it was or was not taken |
|---|---|
| Count the answers as they come, and stop when the budget is spent. | All steps under way could then overrun it together. |
| The worker keeps the answer, and the leader asks for it. | It costs every question a further round trip. |
| Each order sets room aside, and the report gives back what was not used. | Taken. The bound holds even if paused workers all answer at once. An answer counts twice, since it passes through the leader. |

**A step goes to the next holder after 0.3 s without progress.** A spike repeated every step after 0.3 s, which triples the work of a long question. The worker now reads its executor's processor time ten times a second, and
says when that has moved. A step that waits for a disk, for its turn or for a lost packet says nothing. Once one try advances, those that never have are stopped. At first a try that had only stalled was stopped too. A review found that holders which all stall within a step would then stop each other for ever.
An answer that needs a slot is asked of the next holder after 0.5 s, if the look-up has at most 1 MB on its way.

**A late worker is remembered for everybody,** for 20 s. [Dead routes](unreachable-workers.md) are kept for each user, so that nobody can harm another by failing on purpose. This memory can be shared because it is only a preference among holders, and a look-up that has run for a second uses them all.

**An overload is refused by a count, not by a delay alone.** A rule such as "refuse when a step has waited a second" would fail questions on any busy host, and would let four greedy analysts shut out the rest. It takes 32 look-ups that no holder is getting on with, and refuses only those who asked them. This was tested only on the leader's state machine.

**A leader hands over on SIGTERM.** Small answers need no slot, so they do not wait for the old leases either.

## The figures

These are single runs of `sluice-lab bench failures --untimed --hold 12s`, with 101 questions in each scene, on a host with a load of 250 to 330 on 32 cores. The old program was fully optimized and the new one was not. The changes were not measured one by one.

| Scene | 99%, before | 99%, after | Slowest, before | Slowest, after |
|---|---|---|---|---|
| calm | 0.9 s | 0.9 s | 1.1 s | 1.1 s |
| a worker is paused | 1.0 | 0.6 | 1.2 | 0.8 |
| a worker loses 10% of its packets | 2.9 | 0.7 | 4.7 | 0.8 |
| no client reaches a worker | 11.9 | 0.7 | 12.9 | 1.0 |
| the leader is killed | 3.5 | 1.7 | 4.3 | 2.0 |
| the leader is stopped | 3.6 | 0.6 | 3.9 | 0.6 |
| the leader's rack is lost | 15.6 | 3.5 | 16.5 | 12.2 |

With the leader's rack, one question for a whole sample took 12 s, and all others under 3.6 s. The likely cause is an answer that had no room, and waited for the slots that a new leader holds for silent workers.
The night beside those questions gained nothing from any of this.
