# Where a job's time went

## The problem

`sluice report` named one limit, chosen by rules of thumb from the job's totals. Users showed it to be wrong in two ways. It said "Limited
by mapping" of a job that ran 15 s past its 22 s of maps, because the bound explained more than half of the time. And it blamed a straggler
in a job whose bytes needed 70 of its 79 s, because the straggler cost a quarter of the *maps*, and nobody asked whether the maps mattered.
Each new kind of job had needed another rule, and no rule could be checked against the clock.

## The options

| | |
|---|---|
| Mend the rules. | They would still name one cause, and leave the rest of the time unexplained. |
| Record every task and transfer, and walk back from the commit. | A job on 1,000 workers has 182,000 transfers. The walk would also blame whichever worker happened to end last for all of the mapping, though the planner makes them all end together. |
| **Sample what the job waits for.** | This takes constant room, adds up by construction, and works while the job runs. A part is only exact to a tick, 50 ms. |

We built only the last. In a profile of `simulate lab-thousand`, the functions of the account have 0.2% of the samples, not counting what
they call. The planner's `balance` has 21%.

## Two things that a plain sample gets wrong

**Maps have no critical path.** All workers are critical at once. So a second of the maps is shared out as the workers' speed is: at work,
not started, busy with another job, or idle. The share that is charged to mapping then sums to the input over the speed of all workers,
and the share of those that have not started sums to exactly what the stagger adds to Tm. Idle speed is charged to whatever the idle workers
wait for, which is the input that is planned to end last.

**A full switch hides the maps.** If it is still far behind when they end, faster maps would have gained nothing. The ledger keeps the
last stretch of the maps in which the slots were full for 70% of the time, as in Kadane's search for the greatest sum, and charges it both
ways. Which is used is decided afterwards: the switch, if it then needed a tenth of the job's time to catch up. That is a threshold, and a job
near it can be called either way. The copies of the output do not count towards it, since they cannot begin before the maps end.

## Whether it is right

An account is a claim about what the job would have taken without each cause, and the simulator can run that other job. Each of these is a
test in `sim/tests/diagnosis.rs`, on 40 workers unless it has waves.

| built to wait for | took | the account | without the cause |
|---|---|---|---|
| nothing | 32.2 s | mapping 31.5 | |
| a narrow switch | 106.0 s | the switch 102.0, mapping 2.9 | the bytes need 102.7 |
| starts 1 s apart | 49.2 s | late workers 20.0, mapping 28.7 | 32.2 |
| a large output | 56.6 s | the second copy 24.8, mapping 31.5 | 32.2 |
| a file that cannot be split | 93.6 s | that file 52.7, mapping 35.6; the bound is 87.7 | |
| a key with 70% of the map output | 65.5 s | that partition 33.8, mapping 31.4 | |
| a slow disk with the only copies | 346.3 s | that worker 313.1, mapping 32.8 | |
| slow unsorted files, in four waves | 59.9 s | one of them 35.3, and the first wave 45.5 s late | |

Late starts are charged 3 s too much, because the speed of a worker that has not started is a guess.

## Wrong at first

- **Speculation hid stragglers.** Two splits that never end, each with a second try, keep four workers busy, and the account called it mapping.
  The old rules had made the same mistake, and a test with real processes caught it again. Neither attempt at a raced split now counts as mapping.
- **The holder that was named was the wrong one of two.** It was the one that would be free first, which under fixed shares has none of the input.
  It is now the last to end of those that have a share.
- **"The slots were full" was true and misleading.** In the lab, a sort's copies held the slots for 27 s, of which the bytes needed 4: the
  reducers' disks were slow. The report now says when transfers ran far below the rate of a port, but cannot tell whose disk it was unless that worker is known to be sick.

## Left

- The time under an earlier leader is one part, with no causes.
- The client's own work, before the submission and after the workers' last write, is not in the account.
- A file counts as one that cannot be split only once a split of it has failed, so a file smaller than a split never does.
