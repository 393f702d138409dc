# Changing the plan while the job runs

**The problem.** The plan is chosen from 2 to 8% of the input, and the size of a broadcast cannot be told from that. With
64 samples of amplicons the planner chose two stages, broadcast 3.0 MB for 0.8 MB of map output, and took 23.5 s where one stage
took 8.9. [Better estimates](trying-the-stages.md) make that rarer, but cannot rule it out.

## Options

| option | |
|---|---|
| Commit a new plan of one stage | Not built. A worker closes a job whose plan changes, finished waves would be lost, and new bounds would have every map output cut again. It could not use stages for some keys only. |
| Shuffle a wave's own segments, as a plan of one stage does | Not built. A map output would be a source in some waves and an output in others, and every rule about losing one would need both cases. |
| Decide for each partition | Not built. A stage map covers a wave, so each would need a list of exceptions, and a new leader would have to agree on it. |
| **Let the last stage of a wave be the identity** | Built. |

A *direct* wave has an empty broadcast with a digest of its own. Its stage maps merge a worker's records and change none, and
its reduces call `Job::reduce`. That costs a local copy of the map output. In return nothing else had to change: the rules
that tie a result to the digest of its broadcast already keep the two paths apart, and `commit::verify` was not touched.

Nothing is committed. A worker's stage outputs repeat the digest, so a new leader that meets one knows that the wave
is direct. If it meets none and decides otherwise, the wave's last stage is done again. Under one leader a wave never
goes back, so it cannot change more than once.

## When a wave goes direct

1. **The limit.** Before each step of a broadcast, the leader adds what the wave has broadcast and what is still missing. If
   that is more than a shuffle of the wave would send, the wave goes direct. This uses only sizes that workers have
   reported, so it also holds under a leader that has no estimates. Each leader counts for itself. `--stages 2` is exempt, or
   two stages could not be measured.
2. **When its broadcast is made,** if the rest of the stages would take longer than one shuffle. The answers are estimated
   from the size of the broadcast, by the trials at first, and then by the waves that are further on.
3. **By a preview.** A wave of unsorted input closes with the last map. Until then the switch has been idle, or has carried a
   first stage that is thrown away. So where the first stage sends over 12% of the map output, its reducers reduce what they have
   when 6%, 12%, 24% and 48% of it have come. If that broadcast is too large even when it is taken to grow only with the root of the
   input, the wave goes direct. Whole genomes send 3.5%, and never pay for this.
4. **Before its first stage,** if two waves with 15% of the map output have gone direct, and more of it has than has not.

A job that begins in one stage stays there. Its segments are on their way from the start, and no first stage runs that could show the mistake.

## Results

`bench plans` on virtual machines of 8 cores, one for each shape, with 16 workers, TLS and a release build. The machines differ in
speed. Each figure is one run on a seed that had not been used before, and every answer was right. The times are those of seed 901,
in seconds. [The results](../docs/results/plans.jsonl) hold every run.

| shape | one stage | two | chosen | its stages | regret | with `--noisy`, two seeds |
|---|---|---|---|---|---|---|
| `genomes` | 14.9 | 8.1 | 8.2 | 2 | 1.01 | 0.99, 1.05 |
| `genomes-fast` | 6.2 | 6.1 | 6.1 | 1 | 1.00 | 1.01, 1.05 |
| `exomes` | 14.7 | 8.2 | 8.2 | 2 | 1.00 | 0.98, 1.05 |
| `long-reads` | 6.5 | 6.3 | 6.3 | 2 | 1.00 | 1.06, 1.00 |
| `few-samples` | 10.6 | 9.9 | 9.9 | 2 | 0.99 | 1.00, 1.00 |
| `many-samples` | 11.9 | 8.8 | 8.8 | 2 | 0.99 | 0.98, 0.98 |
| `unsorted` | 14.9 | 8.5 | 8.5 | 2 | 1.00 | 1.00, 1.02 |
| `every-error` | 6.9 | 6.8 | 6.7 | 1 | 0.99 | 1.08, 1.04 |
| `sites` | 9.8 | 8.3 | 8.4 | 2 | 1.01 | 1.03, 1.00 |
| `strains` | 13.4 | 8.1 | 8.0 | 2 | 0.98 | 1.08, 0.91 |
| `strains-fast` | 5.3 | 5.2 | 5.2 | 2 | 1.00 | 1.01, 1.03 |
| `pooled` | 6.0 | 8.7 | 5.1 | 1 | 0.85 | 0.95, 0.90 |
| `amplicons` | 7.2 | 19.9 | 7.4 | 1 | 1.03 | 0.78, 0.78 |
| `tiny` | 2.3 | 2.3 | 2.4 | 1 | 1.03 | 0.93, 1.13 |

We also ran 14 variants with other sizes, samples and ports. The lab refused one, whose machine could not carry the switch's rate.
Twelve had a regret of at most 1.02, and a job of 30 MB and 1.2 s had **1.15,** since it took one stage and lost 0.18 s. **The target
of 1.10 is therefore missed twice in 55,** both times by a job of a few seconds. The 1.13 of `tiny` is between two runs in one stage.

The regrets well below 1 flatter the planner. With `--stages 1` a job got no pilot splits, so its bounds were worse than those of the
planner's own plan of one stage. In all of those rows the planner took one stage, which was the better by far.

No wave went direct in these runs, because the trials were right. So the change of plan has been timed only once with real
processes, before the sample was mended: amplicons that began in two stages took 11.9 s, against 9.9 s in one stage and 22.3 s in two,
on a busy machine. In the simulator, an unsorted job with a huge broadcast takes 1.8 times as long as one stage without previews,
and under 1.2 times with them.

`congested` keeps its layout. In three alternating pairs on a quiet 32-core machine it took 1.043 to 1.083 times its map time
before the trials, and 1.060 to 1.069 with them. That was before the previews and the last changes of the estimates.

## Wrong guesses

- **In a tie, one stage is the safer plan.** An earlier round of the same runs had regrets of 1.53 and 1.32 with `--noisy`. In both, one shuffle
  needed 85 to 100% of the switch and was predicted to end with the maps. It cannot make up for a stalled worker, while the stages have the
  switch to spare. The planner now compares the plans both at the switch's full rate and at 0.65 of it.
- **The time model would reject a huge broadcast.** It scales the direct reduce by the rows too, and so could prefer a broadcast that
  the limit would refuse later. A preview that is over the limit now decides at once.
