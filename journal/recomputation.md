# Keeping finished waves when a worker is lost

**Problem.** A map output spans waves, and a stage map reads several map outputs. When a worker was lost, one
of its map outputs was still needed, so it was invalidated. That dropped the stage maps that had read it, whose
other sources were then needed too, and so on back to the first wave. All of the worker's input was mapped
again, and every wave went through both stages and was copied again.

## Options

**Sealing waves.** Freeze a durable wave's parts with the input ranges that they cover, and ignore those ranges'
records in it afterwards. We designed this first, and did not build it. A map output mixes splits, so the leader
cannot tell a repeated record from a late one unless the workers report each split's keys. A split that guessed
its first record wrong could be sealed in before its file was verified. A seal must be undone for a late record,
a new label or a lost part. And a wave that is not yet durable gains nothing, though its first stage is done.

**Recomputing the map output,** as Spark does from a partition's lineage. This is what was built. The lost
output's splits are mapped again, each exactly as before and into a map output of its own. Wherever a stage map
has read the lost output, it counts as having read these replacements. Wherever none has, they are read.

- No wave is frozen, so late records, new labels and lost parts are handled as they always were.
- Only the map outputs that some wave still needs are recomputed. That follows from their segments, and does
  not depend on any file telling the truth about its order.
- If a split begins or ends at another record than before, the lost output is invalidated after all.
- Nothing is replicated, and workers know nothing of it. To a new leader a replacement is an ordinary map output.
  It finds the results of the finished waves stale and makes them again, which is slow and safe. [Checkpoints](checkpoints.md) have since changed that.
- The job must say that its mapper is deterministic. The leader cannot check that, since records are combined.
- A map output with no closed wave is invalidated as before, because its input can then be cut afresh.

**Sealing single parts** came second, because a test found 16% of the output copied again after a loss. If the lost
worker had an uncopied part, its own stage map for that wave has to be repeated. That gives every partition of the
wave other segments, and so made all of its parts stale. Now a part whose digest and totals have been checked is
sealed with its wave's version, which grows with any change to the sources other than a replacement. This needs none
of what sealing whole waves would have, since recomputation has already settled which records are repeats.

## What it gains

The time to delivery, when the fastest reducer is lost with 98% mapped, divided by that of the undisturbed run. The first two rows
are from one build of the simulator, with and without the claim that the mapper is deterministic, and before parts were sealed.

| | `lab-congested`, six seeds | `machines-64`, three seeds | `customer`, three seeds |
|---|---|---|---|
| invalidating | 1.09 to 1.18 | 1.00, 1.19, 1.32 | 1.14, 1.16, 1.20 |
| recomputing | 1.00 to 1.07 | 1.00, 1.13, 1.27 | 1.02, 1.06, 1.11 |
| that, with sealed parts, on a later build | 1.01 to 1.08 | 1.02, 1.08, 1.28 | 1.02, 1.02, 1.10 |

Invalidating copied the output 1.8 to 1.9 times in `lab-congested` and `customer`, and it is now copied at most 1.07 times. Sealing
saves copies, and no time that these runs can show. One run of `congested-loss-late` on a quiet 32-core machine, with recomputation
and before sealing, gave 1.061.

Little can be kept if little is finished. In the worst run of `machines-64` no wave had been reduced when the worker was lost, so all
of its input was mapped again, by the few workers that had the other copies. Recomputation alone also gained little at first, since
the copies came last and every wave still needed the lost reducer's parts. It pays now that [waves are copied early](layout.md).

## Checks

The simulator has a new kind of randomized run, with more workers lost just after a later stage has run on them.
Its check follows splits instead of map outputs: each must be used exactly once in each of its partitions. In
40,000 seeds a split was used from two map outputs 31,235 times. If replacements are read where the original was
too, 418 of 1,000 seeds fail (`scripts/mutations/replacement-read-twice.patch`). If a replacement may begin at
another record, 2 do. If a seal never expires, 41 do (`sealed-for-ever.patch`).
