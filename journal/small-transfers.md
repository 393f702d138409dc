# What a small transfer costs its slot

**Problem.** On 240 machines the whole VCF was mapped after 39 s and committed after 46. Its 138,000 transfers of 5 kB kept 19 of 29 slots busy, which is about 6 ms each, for 0.04 ms of bytes.
A store's transfers of 335 kB held a slot for 11 to 18 ms, where plain TCP needs 7 on a warm connection.

**Roofline.** A sender may begin only when the last byte before it has come, or the meter would see two transfers in a slot. So each costs a round trip, and a stage of the last wave at least 240 × 1.6 ms.
Two stages and a broadcast need about 1 s after the last map.

## The planner counts the overhead

It took a transfer to cost the *least* round trip of any map's order, and at least 1 ms. The nearest of those machines were 0.9 ms apart, so it was wrong sixfold.

- The slot table now times short transfers that follow each other, in chains and in sweeps of 32 turns or more. A shorter sweep means that slots are idle, and would overstate the cost.
- A leader that has yet to see 500 of those takes three round trips to the *median* worker. Each worker's least is used, since a busy leader delays the others, and is no part of a sweep's turn.

| [Simulated](simulator-of-240-machines.md), seed 1 | Transfers of the shuffle | From the last map to the commit, s | Delivered, s |
|---|---|---|---|
| 240 workers, before and after | 49,133 and 29,736 | 3.4 and 2.3 | 45.1 and 44.7 |
| 120 workers | 12,413 and 10,285 | 1.4 and 1.5 | 43.1 and 43.1 |
| 64 workers | 3,879 and 3,568 | 0.9 and 0.8 | 40.6 and 39.7 |

The differences in the last column are within what another plan does to the maps' end. Networks with round trips under a third of a millisecond keep the old 1 ms for a first job, so this does nothing for `thousand-16`.
The output lies on fewer machines: `machines-64`, whose round trips take 3 ms, has 20 to 24 reducers where it had over 32, and is still delivered at 1.1 × Tm.
`sluice plan` still assumes 1 ms, and a leader's later jobs may have other waves than its first.

## The slot waits for less

- **A sweep's window.** Its receiver calls the sender, and set its buffer only afterwards. Linux then offers 64 kB, and widens that as bytes come, so 335 kB needed about three round trips on a new connection. Set before the call, the first window was 1 MB in place of 64 kB.
- **One chunk.** A stream of over 256 kB started a thread at each end, and its second chunk was read while it had the slot. Up to 1 MB is now read beforehand and written afterwards, if it fits the send buffer.

The simulator has neither cost, and their gain in time was not measured apart.

## Not built

| | |
|---|---|
| A longer time slice for tasks, so that the socket's thread preempts them | It does already: it was woken 0.07 ms late with any slice. |
| Wider windows for long transfers | Plain TCP carries no more than our 64 MB/s for half of the pairs. |
| Clearing the next sender a round trip early | It saves the round trip, and breaks the promise whenever a packet is late. |
| Gathering segments at forwarders | With 15 reducers, groups of 16 mappers would make 450 transfers of a stage's 3,600. But a forwarder is one more holder that can be lost, and only about 1 s is left to gain in the simulator. |

## On the real machines

The whole VCF ran once more on 240 machines, with this and the other changes for that cluster. These machines were slower, so Tm was 50.6 s in place of 37.

| | Before | After |
|---|---|---|
| Transfers of the shuffle | 138,000 | 63,629 |
| Busy slots | 19 | 9.3 |
| From the last map to the commit, s | 7 | 4.8 |
| From the last map to the delivery, s | 11 | 8.0 |
| Delivered, ÷ Tm | 1.35 | 1.21 |

The target of 44 s is 1.19 × Tm, with 5 s after the last map. **It is missed.** The slots are no longer in the way: the job's account has them free at every step after the maps.

| After the last map | Seconds | Waiting for |
|---|---|---|
| The first stage and its broadcast | 1.4 | one of 5 reducers |
| The second stage's maps and shuffle | 1.4 | one mapper, and then one reducer |
| The reduce | 1.6 | one of 15 reducers, each of one core |
| The commit and the delivery | 3.7 | |

**Three round trips are too many.** A map's order took 3.3 ms to come back, so the planner assumed 10 ms for a transfer. The slot table then measured 4.9 ms. With that, the next job chose 36 reducers in place of 15, in 8 waves in place of 12.
Its reduce should be 1 s shorter and its shuffle about as much longer, but it lost a rack, so the two were not compared. We kept the default that we have seen run.

Waves also close late, the first by 9 s, since the slowest pair of holders closes each. The planner does not know that.
