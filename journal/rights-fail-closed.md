# Rights fail closed

Schedulers that have all been down cannot tell a restart from a rollback. Only the workers can then say which rights were withdrawn, and
[one that had missed a revocation](bugs/revoked-analyst-is-served-after-a-rollback.md) was enough to end the wait for them.
The workers that store a withdrawal and those that a start waits for must overlap.

| Stored by | A start waits for | Why not |
|---|---|---|
| one | all | One dead machine would keep every cluster down after a power cut. |
| all | one | One dead machine would keep every revocation from being confirmed. |
| all that are up, with a list of them in the log | one of that list | The list is rolled back with the log. |
| more than half | more than half | A cluster of two workers or two racks would not start with one of them lost. |
| more than half | half | This was chosen. A restore still waits for more than half. |

The withdrawal is applied first and confirmed afterwards, by a request of its own. Refusing it while workers are down would leave the right in force. A request of its own
also needs no state across a change of leader, and makes a repeat of the command finish the work.

## What it costs in availability

| When | Before | Now |
|---|---|---|
| A change of leader, or a cold start with all workers | no wait | no wait |
| A cold start with at least half of the workers | 4 s | 4 s |
| A cold start with fewer | 4 s | Nothing is served until half are back, or an operator has drained [all the others](bugs/draining-a-lost-worker-undoes-a-revocation.md). |
| The same without credentials | Only jobs over data sets waited. | Downloads, questions and withdrawals wait too. |
| A withdrawal with most workers up | one commit | also one sync on most workers, and a tick of the leader |
| A withdrawal with half or fewer | status 0 | It is in force, but the command ends with status 4 after `--timeout`. |

## What it leaves

Each half is taken of the roster as the log then has it. If the lost history added, drained or forgot workers, the two may not overlap. A worker that was up at an addition knows of it,
and lengthens the roster when it joins. But half of the old workers may have missed both the change and the withdrawal. They and the old log are then exactly a cluster in which neither happened,
so no rule at the start can tell. Only refusing such changes while half of the workers are down would close that, and an operator could then not replace lost machines.
