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

## When the roster changes

Each half is taken of a roster, and a rollback may bring an earlier one back. Half of its workers may have missed both the change and a withdrawal. We first held that only refusing such changes could close this,
which would keep an operator from replacing machines. That was wrong: it is enough to hold back the *confirmation*, as in Raft's joint consensus.

The log keeps each change of the roster until most workers of the roster before it have stored its memo. The leader asks for that at once, in the background. Until then a withdrawal needs most of the workers of every
roster in between. A start that hears of a change waits for half of the changed roster too, and so is led on to one whose workers know of the withdrawal.
`a_revocation_outlasts_a_rollback_that_also_loses_changes_of_the_roster` tries 1,000 random histories, each with every set of returning workers. It showed that the first try had overlooked the times when all workers are drained.

This costs a sync on each worker and one entry in the log for each batch of changes. Workers that were added while half of the old ones were down no longer make up for those.

## What no rule can close

An operator may drain half of the workers while they are down, which says that they are lost. If the schedulers are then rolled back, and only those workers return after all, they are exactly a cluster in which
nothing has happened. To guard against that, no withdrawal could ever be confirmed again after a real loss. So we take her word.
`a_revocation_outlasts_a_rollback_after_which_only_workers_return_that_were_given_up` is expected to fail.
