# Each record once, and the randomized runs that test it

**Problem.** Every record of the input must count exactly once. But workers die, pause, and return with work that was redone meanwhile.
A mapper may not be deterministic. A split, which is a range of a file's bytes, may guess wrong where its first record begins. And the
leader, who keeps track of all this in memory, may be replaced at any moment.

**Choice: one rule for every case.** The leader keeps each input file as a row of ranges, and each range can be claimed by one piece of
work: a map that is running, or the *map output* that it has left. A worker that leaves loses its claims. A worker that joins offers all
that it holds, and each thing is taken if its ranges are free. So a new leader needs no recovery code of its own: it meets every worker as
one that has returned. Only a job's submission, the bounds of its partitions and its end go into the schedulers' replicated log.

The alternative was to log every map output. That is thousands of synced writes for a job, for facts that die with the worker anyway.

A map output is used whole or not at all. A *part*, which is one reducer's piece of the answer, carries a hash of the map outputs that it
was made from. So nothing ever has to be taken out of a part. One that is out of date just stops matching, and matches again if its map output comes back.

**The randomized runs** (`crates/sim`) put the real leader and its metadata among simulated nodes: 3 to 8 workers, up to three clients, and for up to 40 s
a fault every second or two. Messages are late or doubled, and sessions break with messages in flight. The checker knows what the nodes
really did. When the faults stop, every job must end, all that was promised must be on two machines, and nothing else may be left.

The first 500 seeds passed, which meant little. Of 30,000, 20 failed, and of 100,000, three more. None gave a wrong answer or overran the slots.

| what was seen | cause | cure |
|---|---|---|
| a job never ended | a partition moved away from a reducer that a mapper could not reach, and now needed output of a mapper that was long dead | after a move, the leader looks again at what the job needs |
| a job never ended | a part whose holder came back within reach hid an equal part, which had its second copy | prefer the part that is safe, and look again at any job that stands still for 10 s |
| a job took over ten minutes | [an empty file set a speed to zero](shares.md) | tiny splits are not measured |
| a stored file was left on a disk | its transfer was aborted just as it was synced, so nobody reported it | workers report every file that they keep. Such a report is enough to delete a copy, but never to count on one |
| a copy was never repaired | the simulator's own fault: its clock stood still while every process was dead | |

After these, 100,000 seeds pass, and CI runs 10,000. We had expected the faults to be in the claiming of ranges. All were at its edges, where a
state changed without an event to say so.
