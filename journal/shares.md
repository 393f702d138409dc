# Shares, when input has holders and speeds are unknown

**Problem.** The theory gives worker i the share vᵢ·(Tm − sᵢ). But a block can be mapped cheaply only by its two holders; data is
laid by speed and not by start time, so the first starter must map 83% of what it holds and the last 17%; nobody knows the
speed of a worker that has not started, nor which will start next.

**Options.**

- *Fixed splits, taken by whichever holder is idle.* Not built. Early workers would eat all that late ones hold, and the
  late ones would arrive with nothing to do.
- *A linear program over all blocks.* Exact, but 240,000 blocks are replanned hundreds of times a night.
- *Pouring* (`plan::balance`): group blocks by their holders, and level each group between its holders in turn. It converges on
  the same optimum, and starts from the last plan. Chosen.

No worker is handed its share. It is cut one split at a time: half of the time left, at most a twentieth of the whole.
A wrong estimate then costs one split, and the leader never has to take work back. An absent worker is expected halfway through the
remaining arrivals, and as fast as its holdings suggest.

**Measured.** When the last split is mapped, against the time if any worker could map anything:

| | ideal | reached |
|---|---|---|
| `bench nightly`, real processes, four runs on a busy machine (one lost a worker) | 50.0 s | 50.4, 50.6, 50.9 and 51.9 s |
| simulated customer | 1,333 s | 1,339 s |

**Remote reads** are taken only in idle slots, and only from a holder that waits for its processor and not for its disk, which
workers report with each split. When the disk is the limit, as in the lab, a remote read takes from the holder exactly what it gives the reader.
**Backup attempts** go to an idle holder that would finish in under half the time that the straggler still needs.

**What failed.**

- An empty file was mapped at zero bytes a second. That became its worker's speed, scaled the guess for all others, made the job
  look endless and so licensed a huge split, which a slowed worker then held for over ten minutes. A simulated storm found it.
  Tiny splits are no longer measured, and a split is at most four times the bytes that its worker's speed rests on.
- We thought planning was cheap. At 1,000 workers and 150 TB there are some 300,000 groups, and pouring took 63% of the
  simulator's time; on a real leader no slot is refilled meanwhile. Large plans now get fewer sweeps and a rest in
  proportion to their size.
