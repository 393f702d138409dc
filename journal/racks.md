# Copies in two racks

**Problem.** Placement kept a blob's copies off one machine, and otherwise scattered the pairs on purpose, so that work can shift between any two
workers. So any rack that fails holds both copies of something. The figures that follow are from before this change. In a lab of 40 workers in ten racks, 23 of an upload's 283 blocks and 25 of an output's
333 parts had both copies in one rack. With the simulator's 1,728 parts on 400 machines, the loss of 40 destroyed the output in 99.98% of 20,000 draws,
and in 77% with three copies. More copies alone do not help.

**Choice.** One rule of counting, in `Spread` of `slots/src/topology.rs`: copies count once for each machine, and once in all if they share one of several racks.
Confirmation, repair, proofs, drains, computed copies, the choice of a job's crew and `data ls` all used to count machines, and now ask that. Data that was stored before
racks were named thus simply lacks a copy, and repair needs no case for it.

| Question | Options | Choice |
|---|---|---|
| When are there several racks? | Among the workers that are up, or among those in the log. | The log. A leader that is elected while one of two racks is down would otherwise confirm in one, in silence. |
| Only one rack is up. | Confirm with a warning, or wait. | Wait, and say why. An operator ends that by draining or forgetting the other rack. Repair still makes a second copy within the rack. |
| A worker without a rack, among some with one. | Refuse it; put all such in one rack, as HDFS does; ignore racks until all have one; count it as a rack of its own. | The last, with a warning, and only for a worker from before there were racks. Any other is refused. |
| The third copy. | In a third rack if there is one, or anywhere. | Anywhere. The first worker of a new rack would otherwise get a copy of everything. |

The first option for a worker without a rack would shut out the rest of a cluster at the next election, while racks are named one restart at a time. The second would send
a copy of all data to the first worker that is named. With the third, one forgotten flag turns the protection off. These were reasoned, not run.

**Machines.** Two containers on one host have two host names, and took both copies onto one disk. A worker without `--machine` now sends its kernel's boot id, and the leader gives it the
machine of any other with the same. Naming the machine by the boot id itself would have been simpler, but clients and Spark name their ports by host, and operators could not read it.

**What went wrong on the way.** Three places assumed that any other machine helps, and were found by reading. The recall of a transfer from a stalled disk would have chosen the same
worker for ever, if the only sound ones were in the wrong rack. The trimming of surplus copies kept the oldest, which may all be in one rack. And with a rack down,
each review would have searched all workers for each blob in vain.

**Tests.** `scenarios::copies` and the variation `racks` in `sim`; `a_rack_is_destroyed_just_after_the_commit` in the lab; `places` in `end_to_end`.

**Left.** A cluster knows only the racks that have joined once. Sluice does not move adopted files, and a drain asks of them only another machine. Uplinks are not modelled.
