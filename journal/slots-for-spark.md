# Slots for Spark

Spark's reducers ask every machine at once. In the lab, 32 executors took 56 s to shuffle what the switch carries in 9,
and no native job could have kept to its plan beside them.

## Choices

**A loan is an ordinary transfer.** Its two ends are one client session, and its two ports are two machines'. So leases,
cooling, shares and the wait after an election needed no second version, and the leader gained one short module. HTTP
was the other candidate; it was not built, since a grant must be pushed the moment that a slot is free, and a broken
connection is the quickest sign of a dead borrower.

**One connection for each fetch.** Spark keeps one for each peer. That could not be reset at the end of one lease, and the
meter would join two fetches on it into one transfer across the time that another held the slot. The connection is made
while the loan is staged, before it has a slot. A fetch has at most 32 blocks, so that its request is not itself a transfer.

**The plugin replaces the block manager's client,** by reflection, and extends Spark's own shuffle manager. To pass another
client in properly would have meant a copy of Spark's reader.

**The sender stays stock.** That keeps the plugin thin and lets it work with the external shuffle service, and it is why the
bound is [not unconditional](../docs/operate/spark.md). The one time that the meter was read after a paused receiver
woke, it showed no overrun; the code allows one, so the test does not assert it.

## Figures

`sluice-lab bench spark-plugin`: a group-by, a join and a sort of 60 MB each, three times over in one application, of which
the best counts. One run of the benchmark, on a **busy host** (load 25 to 70 on 32 cores). Both sides were still getting faster.

| | stock Spark | with the plugin | ratio |
|---|---|---|---|
| 16 workers, 2 slots of 50 Mbit/s | 67.5, 54.7, **36.6 s** | 45.3, 32.6, **23.7 s** | 0.65 |
| peak transfers; drops in the last run | 11; 21,574 | 2; 0 | |
| 8 workers, 8 slots of 12.5 Mbit/s | 47.8, 26.7, **18.8 s** | 28.2, 21.5, **20.0 s** | 1.06 |
| peak transfers; drops in the last run | 36; 1,009 | 8; 0 | |

Stock Spark's peak understates its connections: a starved one has gaps, and counts only in the instants that it sends.
A smaller trial, of 40 MB, gave 0.95 with 8 workers on 2 slots and 1.10 with 4 on 4. So the gain needs heavy
oversubscription, and the cost without it is close to a tenth. Spark alone can have much of that gain from
[`spark.reducer.maxReqsInFlight`](spark-rival.md); what that cannot give is a bound, or a share beside other jobs.

## What failed

At first a refused connection was reported as a broken transfer, which the leader tries three times, resting both ports for
250 ms each time, and Spark repeated all that four times. Every receiver of a dead executor queued for its port to do so.
With only three of them, a task took 12 s to fail, and in the test one executor sat out the whole next query. Now
a fetch that cannot connect goes straight back to Spark, and its grant is returned unused. Its bytes are then counted as moved,
though they were not.
