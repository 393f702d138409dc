# Writing parts while the job runs

## The problem

Delivery to a folder began only after the commit. In the simulator that was 0.07 to 0.17 of the mapping time Tm. On [400 machines](four-hundred-machines.md) the delivery to S3 began earlier, and still took 0.49 Tm after the commit.

The roofline is the last wave: its parts cannot be written before they are made. One of them must then be written and read back, and every byte must be read once more, by all workers together.

## The design

The rounds that S3 had now serve folders too. The client asks for the finished leading parts, learns the lengths of their renderings, and has them written and read back. The leader remembers nothing of this.

- **Nothing is published early.** The hidden folder is renamed only after the commit. Only the job's owner or an operator may have rows written there before it, since a job that fails must not have shown rows to somebody who only has a share of it.
- **No stale part is published.** Each place is bound to one part's hash for good, and each task names that hash. If the committed output begins otherwise, the whole folder is discarded. Giving the place to the new part would save time in a rare case, but a paused worker's old write could then land on it after the last check.
- **Damage while a part waits is found** by the last check, which reads every part again just before the publication.

Three causes of delay on S3 went with this. None was measured on real machines.

| Cause | Now |
|---|---|
| Each round asked the holder of the first part for the header again, and waited behind its one thread. | The header is read once. |
| Each round waited for the chunks that lie across its parts. | They are made beside the next round's parts. |
| Any error, such as a new leader that does not know the parts yet, discarded all that was uploaded. | The round is repeated with the next, up to four times, and what was written stays. |

The fourth cause, that a wave had only 15 reducers, is the planner's.

## What each change gained

These are single simulations, without `--charged`, of the time until delivery ÷ Tm. `thousand-16` has seed 3 and two stages.

| | `customer-16` | `customer-64` | `thousand-16` |
|---|---|---|---|
| Before, in a simulator that left out the last check | 1.30 | 1.23 | 1.47 |
| Before, with that check modelled | 1.32 | 1.29 | 1.56 |
| **Writing ahead, by itself** | 1.28 | 1.20 | 1.48 |
| With the shared check, and the wider waves of sweeps | 1.17 | 1.14 | 1.29 |

The shared check was not measured by itself. In the last row the delivery still ends 3.0, 3.0 and 9.1 s after the commit. Most of that is [the last check](#the-last-check).

## What went wrong

- **The simulator left out the last check.** With it, writing ahead gained far less than a spike had promised. A trace of `customer-64` showed 0.7 s for the last round and 2.5 s for the check, all of it one reader of a part of 2.6 GB. The CRCs of a part's ranges add up, so the check is now shared among all workers.
- **Chunks across parts were first left to the next round.** While a job waited for its commit there was none, and small parts had no chunk at all. The client now makes them when it has no round to run.
- **The simulated commit seemed to come later,** by up to 85 s for a sort. The figure was the moment at which the client heard of it, which is after its round.

## Rounds that overlap

At first each round waited for the one before. A wave of `customer-16-gigabit` has about 20 reducers, so a round used 20 of the 400 links to storage, and the delivery ended 47 s after a commit at 127 s.
Now the client learns a round's lengths and places as before, and leaves the writing to a session of its own (`client/src/output/overlapping.rs`). Up to six are under way, and their results are taken in order.
A round that fails leaves its steps to the next. Nothing is discarded or published until all have ended.

On 64 workers that night's delivery now ends 21 s after the commit, where it took 28 s. **On 400 it gained nothing,** at 49 s, and that was not traced. There all waves are reduced within 25 s of each other, so few rounds precede the commit.
These are single simulations, and the later ones also had [broadcasts go first](sweeps.md#broadcasts-go-first). It has not been timed on real machines.

The simulator overlaps rounds only where it times them. Its randomized runs still take one round after another.

## The last check

`thousand-16` renders 625 GB, and its storage reads 100 GB/s. So the last check alone takes 6.3 s, or 0.08 Tm, of the 8.4 s that follow the commit at 1.18 Tm. That night cannot be delivered within 1.20 Tm while every byte is read once more.
To begin the check before the last part is written would leave a longer time in which damage goes unnoticed, so it was not done.
