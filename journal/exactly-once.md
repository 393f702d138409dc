# Each record once, and the storms that test it

**Problem.** Workers die, pause and return with work that was redone meanwhile; a mapper may not be deterministic; a split may guess
its first record wrong; and the leader, who keeps all this in memory, may be replaced at any moment.

**Choice: one rule for every case.** Attempts and installments claim ranges of a tiling. A worker that leaves loses its claims. A worker
that says hello offers all that it holds, and each thing is taken if its ranges are free. A new leader has no recovery code of its
own: it meets every worker as one that has returned. Only the submission, the cuts and the end go through Raft.

The alternative was to log installments. That is thousands of synced writes a job, for facts that die with the worker anyway.

An installment is used whole or not at all, and a part names a digest of the installments in it. So nothing is ever "un-merged":
a stale part just stops matching, and matches again if its installment comes back.

**The storms** (`crates/sim`) run the real leader and ledger among modelled nodes: 3 to 8 workers, up to three clients, and for up to 40 s
a fault every second or two. Messages are late or doubled, and sessions break with messages in flight. The checker knows what the nodes
really did. When the faults stop, every job must end, every promised blob be on two machines, and nothing else be left.

The first 500 seeds passed, which meant little. Of 30,000, 20 failed; of 100,000, three more. None gave a wrong answer or overran the slots.

| what was seen | cause | cure |
|---|---|---|
| a job never ended | a partition moved away from a reducer that a mapper could not reach, and now needed a segment of a mapper long dead | a move is followed by another review |
| a job never ended | a part whose holder came back within reach hid its twin, which had the second copy | prefer the safe part; review any job that stands still for 10 s |
| a job took over ten minutes | [an empty file set a speed to zero](shares.md) | |
| a blob was left on a disk | its transfer was aborted just as it was synced, so nobody reported it | workers report every blob that they keep. Such a report is enough to delete a copy, never to count on one |
| a copy was never repaired | the simulator's own: its clock stood still while every process was dead | |

After these, 100,000 seeds pass; CI runs 10,000. We had expected the faults to be in the tiling. All were at its edges, where a
state changed without an event to say so.
