# Four policies, at the baseline

Does it pay to keep transfers within the slots? The lab can run one job under four policies.

| policy | who may send |
|---|---|
| `planned` | Sluice's own: the leader gives each free slot to a transfer |
| `rounds` | as many as there are slots, in fixed rounds that each wait for their slowest transfer |
| `pull` | each reducer fetches from a few mappers at once, whatever the switch carries |
| `flood` | everyone, as soon as there is something to send |

In the tables, the *peak at the meter* is the most transfers that crossed the switch at once, and *drops* are the packets that it lost.
A *segment* is what one mapper sends to one reducer at a time.

These runs are at commit `36b2556`, tagged `baseline`, which later work
on speed is measured against. They are `sluice-lab bench NAME --policy P --buffers B --seed S` at full size, for seeds
1, 2 and 3, and every cell gives the three runs in that order. The switch's buffers are *shallow* by default, and *deep* ones are 32 times as large.

Each run had a virtual machine of 8 cores to itself. Such machines vary, but here the host was not the limit: the switch
passed its calibration in every run that finished, and the median use of the cores was at most 43%. Every finished run
gave the right answer. A run was given up after 480 s.

## `exchange`: the switch decides

160,000 transfers of 15 kB and then the output's copy, through 48 slots of 5 Mbit/s. The bound is 161 s.

| buffers | policy | commit, s | last segment in, s | peak at the meter | drops, thousands |
|---|---|---|---|---|---|
| shallow | `planned` | 182, 183, 182 | 91, 91, 91 | 48, 48, 48 | 6, 5, 5 |
| shallow | `rounds` | 242, 244, 253 | 131, 165, 142 | 48, 48, 48 | 0, 0, 0 |
| shallow | `pull` | unfinished, unfinished, unfinished | –, –, – | –, –, – | –, –, – |
| shallow | `flood` | unfinished, unfinished, unfinished | –, –, – | –, –, – | –, –, – |
| deep | `planned` | 182, 187, 180 | 98, 95, 98 | 48, 48, 48 | 0, 0, 0 |
| deep | `rounds` | 239, 250, 243 | 144, 155, 133 | 48, 48, 48 | 0, 0, 0 |
| deep | `pull` | 237, 196, 249 | 225, 184, 238 | 162, 171, 180 | 560, 546, 549 |
| deep | `flood` | 388, unfinished, 406 | 375, –, 395 | 263, –, 283 | 1671, –, 1694 |

- **With the default buffers `flood` takes more than twice as long:** at least 2.6 times. After about 7½ minutes it had
  delivered 1.97 to 2.11 GB of the shuffle's 2.44, and was still creeping on.
- **With deep buffers planning gains much less.** The best run of `pull` took 196 s against 187 s on the same data, and
  its worst 249 s. Rivals that ignore the slots copy output while late segments still arrive, so compare their commits,
  not their last segments.
- Rigid rounds drop nothing, and take a third longer.
- The meter's peak means little for `pull` and `flood`: a stream at under a tenth of the port's rate reads as many
  transfers of one packet.

### The unfinished runs of `pull` were our fault

They stood still with about half of the partitions reduced and the switch idle. In a repeat, receivers held connections
on which nothing had come for four minutes. A sender that had handed its last byte to the kernel ignored whatever
happened next, also when the kernel gave up, of which the receiver hears nothing. The shipped policy drops such a transfer
after 1.5 s without progress, but the rivals wait for 900 s. The same fault may have slowed `flood`, and is the likely end
of its one unfinished run with deep buffers, which had 399 of 400 partitions reduced.

The sender now reports it. We ran both again with shallow buffers at `df14e29`, which has that fix and other changes too:

| policy | commit, s | the unfinished runs, near 480 s |
|---|---|---|
| `pull` | unfinished, 276, 286 | 386 of 400 partitions reduced, up from 319 three minutes before |
| `flood` | unfinished, unfinished, unfinished | 2.42, 2.14 and 2.39 GB of the shuffle delivered, nothing reduced |

So `pull` takes about 1.5 times as long as the planned run, or worse, and the verdict on `flood` stands. Both are still our
imitations: they end with a long tail of transfers that wait out TCP's back-off or their own lease of 60 s, where an engine
built for it might give up and fetch again sooner.

## `nightly`: the shares decide

The bound is 50.9 s, nearly all of it mapping. The rivals stand for engines that share the input equally; in the last
three rows they were given the planner's shares, which follow each worker's speed and start.

| buffers | policy | shares | commit, s | peak at the meter | drops |
|---|---|---|---|---|---|
| shallow | `planned` | planned | 54.3, 53.5, 54.9 | 48, 48, 48 | 21, 28, 11 |
| shallow | `rounds` | equal | 95.5, 95.0, 98.6 | 48, 48, 48 | 0, 0, 0 |
| shallow | `pull` | equal | 85.4, 84.7, 87.8 | 46, 63, 64 | 0, 1, 5 |
| shallow | `flood` | equal | 84.9, 84.6, 87.2 | 59, 66, 68 | 19, 0, 1 |
| deep | `planned` | planned | 54.1, 53.7, 54.7 | 48, 48, 48 | 0, 0, 0 |
| deep | `rounds` | equal | 95.1, 95.5, 98.6 | 48, 48, 48 | 0, 0, 0 |
| deep | `pull` | equal | 85.1, 85.6, 88.1 | 59, 39, 58 | 0, 0, 0 |
| deep | `flood` | equal | 85.5, 85.9, 87.5 | 50, 47, 55 | 0, 0, 0 |
| shallow | `rounds` | planned | 69.5, 70.1, 69.8 | 48, 48, 48 | 0, 0, 0 |
| shallow | `pull` | planned | 54.3, 53.9, 54.7 | 95, 85, 84 | 2924, 2286, 2906 |
| shallow | `flood` | planned | 53.8, 53.3, 54.7 | 100, 100, 98 | 9348, 8951, 8303 |

**Here keeping to the slots gains no time at all.** With the same shares, `flood` and `pull` end when the planned run
does. The job sends so little that the switch is half idle, and twice the slots for an instant costs nothing. The whole gain,
from 85 s to 54 s, comes from shares that follow speeds and starts. What the slots buy on this job is the promise to the
switch's other users.
