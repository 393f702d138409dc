# Shares, when input has holders and speeds are unknown

**Problem.** [The theory](01-divisible-load.md) has all workers end their maps at one moment, Tm. A worker's share is then its speed
times the time from its start until Tm. Three things make that hard.

- A block of input can be mapped cheaply only by its *holders*, the two workers that have it on their disks.
- Workers start at different times, but the data was laid out by their speeds alone. So the first to start must map 83% of what it
  holds, and the last only 17%.
- Nobody knows the speed of a worker that has not started, or which will start next.

**Options.**

- *Fixed pieces, taken by whichever holder is idle.* Not built at the time. Early workers would map all that late ones hold, and the
  late ones would arrive with nothing to do.
- *A linear program over all blocks.* Exact, but 240,000 blocks are replanned hundreds of times a night.
- *Levelling* (`plan::balance`). Blocks with the same holders form a group. Each group in turn is divided between its holders so that
  they end as nearly together as they can, and this is repeated. It converges on the same optimum, and can start from the last plan. We chose this.

No worker is handed its whole share. It gets one *split* at a time, a piece that should take half of the time that is left, and at most a twentieth of the whole.
A wrong estimate then costs one split, and the leader never has to take work back. An absent worker is expected halfway through the
remaining arrivals, and as fast as its holdings suggest.

**Measured.** The table gives the time at which the last split was mapped. The ideal is that time if any worker could map any block.

| | ideal | reached |
|---|---|---|
| `bench nightly`, real processes, four runs on a busy machine (one lost a worker) | 50.0 s | 50.4, 50.6, 50.9 and 51.9 s |
| simulated customer | 1,333 s | 1,339 s |

**Remote reads,** in which a worker maps a block that it does not hold, use only slots that would be idle. They are taken only from a holder
that is limited by its processor and not by its disk, which workers report with each split. When the disk is the limit, as in the lab, a remote read takes from the holder exactly what it gives the reader.

At first only idle workers read remotely. [On separate machines](where-the-time-goes.md) five holders of only copies then sent nothing for 60 s, although the plan had said after five that they would need 117.
Their ports could not make up for that afterwards. Now the busy workers that will end first also read from any holder that is to end a tenth later than the median. In `machines-64` with one copy and ports of 1 Gbit/s, two seeds were
delivered in 20.3 and 20.6 s, against 21.6 and 21.7. With two copies, and in `lab-congested`, `lab-one-copy` and a small `customer-fast`, nothing changed.

**Speculation.** A split that is running late is also given to an idle holder, if that would need under half of the time that the first still needs.

**What failed.**

- An empty file was mapped at zero bytes a second. That became its worker's speed, and lowered the guess for all others. The job
  looked endless, so a huge split was cut, which a slowed worker then held for over ten minutes. A randomized run of the simulator found it.
  Tiny splits are no longer measured, and a split is at most four times the bytes that its worker's speed rests on.
- We thought planning was cheap. At 1,000 workers and 150 TB there are some 300,000 groups, and levelling took 63% of the
  simulator's time. A real leader refills no slot meanwhile. Large plans now get fewer rounds of levelling, and a pause in
  proportion to their size.
