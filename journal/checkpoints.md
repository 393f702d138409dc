# Finished waves outlive the leader

**The problem.** A lost worker's map outputs are [recomputed](recomputation.md) only as far as unfinished waves need them. A new leader never heard of the others, so it mapped that input again, and made every wave again from it. A worker
that was lost at 90% added 12 and 166 s to the simulated night. With a new leader 30 s later it added 157 and 294 s.

## Options

| option | verdict |
|---|---|
| Log each finished wave with the ranges of input that it covers | Not built. The new leader also needs the lost input's labels, counters and fingerprints for the commit, and its exact splits if a part is lost later. That is the map outputs' whole description. |
| **Log every map output of a finished wave** | Chosen in the end, since only that covers [a worker that is lost with the leader](#a-worker-that-is-lost-with-the-leader). |
| Log the map outputs that no worker holds, and the finished waves | Built first. A night without a loss logs nothing. The new leader takes them in as if their maker had reported them and left, so the rules for counting each record once did not change. |

## Why an old checkpoint is safe

Each entry stays true. One says that a map output has these splits. The other says that these parts are right for a wave with this set of map outputs, these labels and this base. For that, a wave's version became a sum of the hashes of its
sources, where it had been a counter. What is left of a map output that is partly replaced is logged under a name of its own, since the whole one may come back with its worker.

A wave is inherited only while all of that matches, and every part is within reach. Otherwise it goes through the stages as before. A cold start drops all checkpoints, since their parts may have been committed in a history that is lost.

## What it gains

On 100 workers, the two faults added 19 and 13 s, against 13 and 8 s for the worker alone. Without the checkpoint they added 105 and 196 s, even with [spare runs](spare-runs.md). The new leader copied 3 GiB of the output in place of all 19.

## Checks

The simulator kills leaders soon after they have logged a checkpoint. In 600 seeds a wave was inherited 364 times, and had to go through the stages after all 57 times. The rest of a partly replaced map output was inherited 44 times.
If a wave's sources are not compared, 36 of those seeds fail (`scripts/mutations/inherited-for-ever.patch`). If its labels are not, 4 of 4,000 do. No seed fails if the rest of a map output keeps the name of the whole, so that rule rests on the argument alone.

These figures are of the first design.

## A worker that is lost with the leader

A leader that dies with its rack cannot log what that rack's workers had. We had thought the log too dear for all map outputs, and estimated 40 MB a night. But that is only 30 kB a second. So a job that is 30 s old, or has
lost a worker, now logs every map output that has records in a finished wave. The new leader takes all of them in as it took the lost ones, and a worker that returns is simply their holder again. No rule for counting changed.

| the simulated night at full size, seed 1 | delivered after | output copied by the last leader |
|---|---|---|
| undisturbed | 1,401 s | all |
| a rack and the leader lost at 95%, without a checkpoint | 1,629 s | all |
| the same, with it | 1,446 s | 30% |

The undisturbed night logs 12,250 map outputs, which take 54 MB in 58 entries. The simulator's have no fingerprints, so real ones are larger. That took the leader 3.7 s in all and 40 ms at most at once, in a lightly optimized
build on a busy machine. The descriptions stay encoded in the metadata. All jobs' checkpoints together take about 128 MiB at most, of which the last 16 are for map outputs that no worker holds. What does not fit is mapped again.
The larger log has not been measured on real processes.

One small run on real processes had 12 workers, 411 MB and 55 s of mapping, on a busy machine. The leader was killed after 49 s, and a worker destroyed right after it. The answer was right, and was delivered after 66 s.

A new leader also had the workers drop what a job with `--reuse none` had kept so far, since it took that for an earlier job's. It now asks them for the job's own runs. The others are retired when the job ends.

## The idle slots stay

A new leader holds two slots for 17 s for each worker that it has not heard from. We looked for a way to free them sooner, and found none that keeps the transfers within the slots. The workers that are back can say what
they were exchanging with a silent one. But its other end may be another silent worker, a client, shared storage or a worker that has restarted, and none of those need speak. Nor can a paused machine be told from a dead one.
Only a log of every grant would settle it, at the price of a sync for each. The wait is 1.2% of the night, and is in the figures above. With stated uplinks it takes only that rack's share.
