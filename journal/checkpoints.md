# Finished waves outlive the leader

**The problem.** A lost worker's map outputs are [recomputed](recomputation.md) only as far as unfinished waves need them. A new leader never heard of the others, so it mapped that input again, and made every wave again from it. A worker
that was lost at 90% added 12 and 166 s to the simulated night. With a new leader 30 s later it added 157 and 294 s.

## Options

| option | verdict |
|---|---|
| Log each finished wave with the ranges of input that it covers | Not built. The new leader also needs the lost input's labels, counters and fingerprints for the commit, and its exact splits if a part is lost later. That is the map outputs' whole description. |
| Log every map output of a finished wave | Not built. It would cover a worker that is lost at the same moment as the leader. But the night has some 250,000 splits, and we estimate 40 MB of log for each undisturbed night. |
| **Log the map outputs that no worker holds, and the finished waves** | Chosen. A night without a loss logs nothing. The new leader takes them in as if their maker had reported them and left, so the rules for counting each record once did not change. |

## Why an old checkpoint is safe

Each entry stays true. One says that a map output has these splits. The other says that these parts are right for a wave with this set of map outputs, these labels and this base. For that, a wave's version became a sum of the hashes of its
sources, where it had been a counter. What is left of a map output that is partly replaced is logged under a name of its own, since the whole one may come back with its worker.

A wave is inherited only while all of that matches, and every part is within reach. Otherwise it goes through the stages as before. A cold start drops all checkpoints, since their parts may have been committed in a history that is lost.

## What it gains

On 100 workers, the two faults added 19 and 13 s, against 13 and 8 s for the worker alone. Without the checkpoint they added 105 and 196 s, even with [spare runs](spare-runs.md). The new leader copied 3 GiB of the output in place of all 19.

## Checks

The simulator kills leaders soon after they have logged a checkpoint. In 600 seeds a wave was inherited 364 times, and had to go through the stages after all 57 times. The rest of a partly replaced map output was inherited 44 times.
If a wave's sources are not compared, 36 of those seeds fail (`scripts/mutations/inherited-for-ever.patch`). If its labels are not, 4 of 4,000 do. No seed fails if the rest of a map output keeps the name of the whole, so that rule rests on the argument alone.

**Not done.** A worker that is lost together with the leader, or within a second before it, is in no checkpoint. That is a known issue. A checkpoint takes 16 MiB of map outputs at most.
