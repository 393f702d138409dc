# Workers that come back

**The problem.** A rack that was cut off for 10 s, and lost nothing, added 98 to 157 s to the simulated night. A rolling restart added 800 s. The job waited for 0.3 s whatever was at stake. It refused a returning
map output once any of its splits had been assigned again, and never took a kept run for a lost split. All figures here are simulated.

## Making the recovery reversible

Waiting is a bet: a worker that is gone for good costs all of the wait. So the first step was to make it cheap to have begun without it.

- A map output that comes back displaces the attempts at its input.
- If part of it is in another map output by then, or the worker has restarted, its kept runs stand for the rest. We had planned to take it back whole and drop the replacements. That needs a further kind of change in
  every stage, and gains nothing where runs are kept.
- The job's own runs are not joined, and do not count as reused. A joined split cannot be recomputed, so a second loss would have undone the finished waves.

That alone brought the cut rack from 50 and 37 s to 7 and 3 s, on 100 workers.

## How long to wait

The usual rule is to wait for as long as the loss would cost, which at worst doubles it. But a lost worker may add only 3% to the night, and waiting now saves little. So the job waits for a fifth of the cost, and for 1.5% of its own
time at most. The cost is the longer of mapping again what has no spare run, and of sending a reducer's segments again. Meanwhile the worker's map outputs, partitions and copies are left alone.

With a worker restarted every 12 s, the night was 56 and 54 s longer with the wait, and 274 and 69 s without. For a worker or a rack that was destroyed, the wait made no difference beyond a second, since [spare runs](spare-runs.md) make
it short. Without those it added 7 to 31 s.

## A rolling restart

We first scaled the restart down by keeping its length, and took it for solved. At full size it still added 583 s, or 41%. What matters is the pace. A restarted reducer needs the stage outputs of every worker that has
restarted since, and making one again takes it out of all partitions of the wave. That takes longer than the 3 s to the next restart, so waves did not end, and each restart then cost more.

| on 60 workers, one restarted every 3 s | seconds added, with two seeds |
|---|---|
| A wave first finishes and seals the partitions that lack nothing | 97, 102 |
| That, and it moves to workers that have been restarted already | 19, 19 |
| **It only moves** | 19, 19 |

The first is the commit "Let a wave that keeps losing outputs finish what it can" (`acf2c80b`). It cannot help the first stage, whose results are not sealed and lie on one worker until all are made. It was removed. At full size the
restart now adds 7 to 8%.

**Not done.** A job of one stage, and one that builds on a base, do not move their partitions. Map outputs do not survive a restart, so input of which no runs are kept is mapped again.

## The other waits

| known issue | what was done |
|---|---|
| A rival on a crawling link keeps the file's other holder from racing. | A rival that has waited 10 s for its input gives way to a holder that is free. On real processes that alone left the job at 94 s, since the input still crawled out of the holder's port. With that transfer recalled, it took 25 and 32 s on a busy machine. |
| A reduce hangs. | It is [tried elsewhere after 15 s](bugs/hung-reduce-is-waited-for.md), where it was 50 s. |
| A task's second try hangs, or a map on its only holder. | Left. These take two faults. Shorter waits would repeat sound tasks that are merely long. |
| A silent sender's slot idles for 18 s, and workers that are lost with the leader idle slots for 17 s. | Left. That is about 1% of a night, and it is what keeps the transfers within the slots. [Checkpoints](checkpoints.md#the-idle-slots-stay) has the argument. |
| A drain does not end if one pair of workers shares over 100,000 files. | [Mended](bugs/drain-never-ends-with-many-files.md). |

## A false alarm

Seed 5824 of `first-night` committed a part with a stale broadcast. A kept run of another data set's equal file had stood for a lost split, which is sound, since equal bytes give equal records.
But the simulator derived a file's keys from its number in the job, and that file had had another number. It now gives a kept run the keys that the present job's map would. The check and the seed are unchanged.
A kept run's label followed the old number too, and now follows the present one.

## A file that cannot be split

Seeds 800074 and 800971 of `gangs` missed their deadlines. Each has a file that cannot be split, and threads whose speeds differ up to eightfold. They showed three faults.

| fault | now |
|---|---|
| A rival that no third worker could replace was begun again after 245 s of its 280. | Workers report the progress of a whole file's map, and one that gets on is left alone. |
| A rival was replaced after two minutes, though its worker's speed promised three. | One that gets on has twice what is promised. |
| A map that was known to need five minutes was raced by an untimed worker, or one without a copy, only after two. | It is raced at once. |

Seed 800971 passes with these. **Seed 800074 still fails,** at the deadline of 1,400 s for all seven jobs. Six of them are one user's, and run one after another. Four read the file from shared storage, where the one fast worker's mount is
stale, so each needs 280 s on the best thread left. The other two need 62 s on the fast worker, which is restarted twice with its map output long after the other faults have ended. That is 1,368 s of mapping alone, and each
job's stages take some ten seconds more. So we take that seed's workload to be impossible. The test is unchanged, and CI does not draw it.

**Two of a thousand new seeds miss their deadlines too,** so the fault is not gone. In 1100330 a slow holder has the file for 248 s before it is raced by a worker that needs 23 s, and the next job gives it
to that holder again. In 1100326 its map begins while the one fast worker is slowed, and keeps that pace. It is not raced in ten minutes. Both are among the known issues.
