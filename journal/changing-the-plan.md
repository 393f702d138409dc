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

