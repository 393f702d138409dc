# A job as stages, and the heuristics that it did not need

**Problem.** A plan of [several stages](sites-first.md) needs several shuffles in one job, and
ranges of keys that finish at different times. At `0f80847` there was no room for that. `Job` had 32
fields and 109 methods, in 16 files that called each other in a circle.

## The new structure

A job is now a map stage and a list of stages (`crates/coordinator/src/job/`).

- **The stages are made of tables,** such as the input's coverage, the attempts and the partitions.
  Each table owns its state and has invariants. The simulator checks them after every event, except
  in `NightlyJob` runs of more than ten workers and in the fair-share scenarios. With the checks on
  in those scenarios, the tests of the simulator's library took 324 s instead of 10.
- **Decisions are functions of read-only views,** in `policy/`. A wrong decision can cost time, but
  it cannot change a table.
- **A commit needs a `VerifiedOutput`.** Only `commit::verify` can make one, and it does so only if
  all input is covered, every part is durable, and the reducers' totals equal the mappers'.

Two things in the first design were not built. The policies' numbers are constants in
`policy/tuning.rs` and not a struct, so trying another value takes a build. There is also no table
of timers: each part still keeps its own deadlines.

## How we knew that behaviour had not changed

The simulator hashes every command of the leaders, with its time. After the renames across crates,
4,000 runs with faults gave the same hash as `0f80847`. They did so again after the stages were
extracted, but only at the third try. The hash caught two messages that abandon work being sent in
a different order, and a commit's report being taken later within one event. This comparison was
made before the extraction was merged with other work, which changes the hash on purpose.

## Which heuristics are missed

In a throwaway patch we put 36 heuristics behind switches, leaving out the new ones for stages and
waves, and switched them off one at a time. The tables give the change in the simulated time of
`NightlyJob`, in percent, as the mean of seeds 1 to 3. With everything on, `lab-nightly` took
52.3 s, `lab-tight` 61.9 s, `lab-thousand` 55.1 s and `lab-congested` 31.3 s. "Same" means that the
time and the whole report were identical. The last column is for the scenario and fair-share tests.
Those and `lab-thousand` are costly, so we ran them mainly for the heuristics that we might delete.
With each of the 36 off, 500 randomized runs with faults and the diagnosis tests passed.
All of these figures are from `7d52549`, before the waves were last tuned.

### Deleted

| switched off | nightly | tight | thousand | congested | scenarios |
|---|---|---|---|---|---|
| a split lasts at least 1/200 of the mapping | -0.1 | +0.1 | 0.0 | +1.0 | pass |
| an ordinary job's least first split is doubled | same | same | same | same | pass |
| a fresh plan gets four times the sweeps | -0.1 | 0.0 | 0.0 | +1.6 | pass |

We then switched off all three together:

| | with them | without them |
|---|---|---|
| `lab-nightly`, `lab-tight` and `lab-thousand`, three seeds | | -0.1%, +0.2% and +0.1% |
| `lab-congested`, mean of 60 seeds (each mean is good to 0.07 s) | 31.68 s | 31.73 s |
| `customer` at a twentieth of its size, three seeds | 1,459, 1,437, 1,401 s | 1,462, 1,433, 1,400 s |

None had a measurement of its own in this journal. Their loss was not measured with real processes.

**Three seeds nearly misled us.** `lab-congested` varies by 0.5 s from seed to seed, and any change
reshuffles that, so its column cannot show less than about 2%. We had meant to delete the guess at
an absent worker's speed too, since it looked no different from the extra sweeps. Over 60 seeds the
time was 31.90 s without the guess, which is two standard errors slower, and 31.72 s without the
sweeps. The guess stays.

### Kept, because something misses them

| switched off | nightly | tight | thousand | congested | scenarios |
|---|---|---|---|---|---|
| an idle slot counts as an empty queue | 0.0 | +38.1 | not run | +0.1 | not run |
| flush often when the switch is the limit | same | +3.3 | not run | same | not run |
| splits shrink towards the end | +2.5 | 0.0 | not run | 0.0 | not run |
| map the most nearly one's own group first | +1.8 | +0.2 | not run | +1.1 | not run |
| the longest wait flushes first | -0.2 | +1.4 | not run | +1.0 | not run |
| plan for workers that are yet to start | +0.6 | +1.1 | not run | +1.3 | not run |
| the fastest workers reduce | 0.0 | +0.2 | not run | +1.8 | not run |
| guess an absent worker's speed from its data | 0.0 | +0.1 | +0.1 | +1.0 | pass |
| flush only when the switch needs work | +0.1 | -0.4 | not run | 0.0 | not run |
| longer flush intervals in mid-job | 0.0 | same | not run | +0.2 | not run |
| take a third more to leave no sliver | -0.1 | +0.2 | not run | -0.1 | not run |
| a split lasts at most 1/20 of the mapping | 0.0 | +0.2 | +0.2 | -0.1 | one fails |
| going ahead counts as a debt | same | same | not run | same | one fails |
| an untimed job counts its time so far | same | same | not run | same | one fails |

The case for the fastest reducers is weak, as it rests on three seeds. Three of these save map
outputs, which cost the leader memory, and not time. Flushing without regard to the switch made 83%
more of them in `lab-tight`, short intervals made 30% more in `lab-nightly`, and slivers made 4%
more in both.

### Kept for what was found earlier

| switched off | nightly | tight | thousand | congested | scenarios |
|---|---|---|---|---|---|
| efficient splits for a small job | same | same | not run | same | not run |
| no preemption on a slow worker | same | same | not run | same | not run |
| short splits do not change a speed | same | same | not run | same | not run |
| no small reduces on a slow worker | same | same | not run | same | not run |
| wait for reducers that start late | same | same | not run | same | not run |
| more partitions for faster reducers | same | same | not run | same | not run |
| a split is at most four times the proven bytes | same | same | not run | +1.0 | pass |
| a draining worker races a hung split | same | same | not run | same | pass |
| an untimed holder races a hung split | same | same | not run | same | pass |

The first four were tuned [with real processes](small-jobs.md), where a small split reads some bytes
twice and shares a disk with the one that it preempts. That entry has a gain for the first two,
measured together, and calls the step that added the other two within the noise. `NightlyJob` has no
small jobs, so it cannot judge any of them. The next two took `customer-10g` from
[1.049 to 1.022 times its bound](reducers-and-installments.md), which we did not run again. The last
three concern jobs that wait many minutes for one slowed worker, as [rare seeds](shares.md) have
shown, and 500 seeds are too few to rule that out.

### Kept without proof

| switched off | nightly | tight | thousand | congested | scenarios |
|---|---|---|---|---|---|
| steal input in idle slots | same | same | not run | same | pass |
| but not from a holder bound by its disk | same | same | not run | same | not run |
| limit the readers of one holder | same | same | not run | same | pass |
| count a stolen split's margins | same | same | not run | same | pass |
| race a straggler that is merely late | same | same | not run | same | pass |
| but hardly before any split is done | same | same | same | same | pass |
| a split lasts at least 50 ms | same | same | not run | same | not run |
| queue at least 0.25 s for the switch | same | same | not run | +0.1 | not run |
| choose the bounds early when behind | same | same | not run | -0.2 | not run |
| plan more often near the end | +0.2 | -0.1 | 0.0 | +1.6 | pass |

The first seven changed nothing in these runs, and the eighth next to nothing. They are meant for
cases that the runs do not contain: holders that are bound by their processors and left behind,
stragglers, fast machines and short jobs. So the runs say nothing for or against them. **No timed
scenario that we ran misses work stealing, or speculation against a straggler that is merely late.**
That is a gap in the scenarios. Choosing the bounds early is meant for a switch that is far tighter
than these. Planning more often near the end may be worth 0.1 s (31.78 s without it, over 60 seeds).

## One type for a stage, a wave and an attempt

The two halves of a stage were separate types, and `Stages` carried events between them. A wave's state lay in
three of their tables, and a partition's in three more. What went:

- `StageMaps`, `ReduceStage`, `SourceTable` and `WaveInput`. One `Stage` has a `WaveState` for each wave, and
  its maps add their outputs to its shuffle directly.
- The running reduce, the list of parts and the table of broadcast results. A partition has one list of reduce
  attempts, each with the digest that it was given, and its result if it has one.
- Every mention of a strategy outside one trait, which has the decisions that differ. The rivals have since
  [left the scheduler](layers.md#the-rival-strategies).

The simulator's hash of the leader's commands stayed the same, for 400 seeds of each of its eight kinds of run.

Two changes were considered and not made.

- *Merging the messages `ReduceTask` and `StageTask`.* The leader's side is now one list, and one function that
  builds either message. On a worker, one makes a synced blob that outlives the job and the other a file of
  segments that does not. One message would have fields that half of its uses ignore, and the same two bodies.
- *Giving each attempt its own reducer and range of keys.* Nothing divides a partition yet, so a partition still
  has one reducer at a time.
