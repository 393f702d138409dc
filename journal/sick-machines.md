# Machines that are slow and not dead

**The problem.** A job ends with its slowest reducer. One link of 64 at a twentieth of its rate had
turned 22 s into 149 s, and `congested-sick` was [unfinished after 167 s](congested-benchmarks.md).
The leader knew only two states of a worker: usable, or out of reach. A slow link broke enough
transfers to count as the second, so its worker's input was mapped again as well.

## Finding a slow port

The shuffle's transfers are a few kilobytes each, which take a few milliseconds. A busy host adds
more than that. We considered three ways to measure, and built only the last.

- *Against `port-rate`.* Every port of a busy or misconfigured cluster would be slow.
- *Probes with filler.* They are exact, but hold a slot for longest just when the port is slow, and
  add seconds before the verdict.
- *Against the other ports,* with the transfers that run anyway. A transfer is late if it takes
  three times the median pace of its size class. A port is slow if most of its transfers are late
  in three windows running, and with three peers. Counting transfers as well as their time keeps one
  long stall from deciding, and the peers tell which end is at fault.

A chained transfer is timed from the hand-off, and one that waited for a disk is left out.

## Finding a slow disk

Nothing is synced until the first part is written, and by then it is too late to move a partition
cheaply. So a worker with an open job syncs one byte every two seconds. It sends nothing unless that
takes a second, so a healthy cluster pays no messages. A verdict needs 4 s, because by then the
workers of a host that stalls as a whole have all said so, and the median has moved.

## Finding slow reads

A reducer whose disk was slow to read cost a job 24 s, and was never named. Its parts left it at the
disk's pace, and a transfer that waits for a disk is left out of its port's timing.

- *A timed read, like the timed sync,* would have to bypass the cache, and would take a share of every
  healthy disk. We did not build it.
- *A meter in the worker* would miss the maps, which read in processes of their own.
- *What the leader hears anyway* needs no new message. Each split reports how long it waited for its
  input, and a sender says every 200 ms that it is waiting for its disk. We built this. A send counts
  only while its worker is not mapping, since it could otherwise be queued behind a map's reads.

**A wrong guess.** We expected the splits to give the verdict early, and the usual preferences to do
the rest. But a split that was sized for the old speed does not end: it is raced near the end of the
maps, and never reports. So the verdict comes from the first copies, when every part is already on the
slow disk. A part that only slow senders hold is therefore made again elsewhere, beside its copy.

| simulated `congested`, one reducer reading 50 kB/s from a fifth of the time on | seed 1 | 2 | 3 |
|---|---|---|---|
| undisturbed, s | 29.5 | 30.4 | 30.3 |
| with the verdict alone | 52.0 | 40.8 | 62.3 |
| with its parts made again | 37.2 | 33.1 | 35.7 |

When the last reducers came to be [chosen late](layout.md), such a worker seldom got a part, and was
again never named. Its split also kept every wave open until the maps ended. Now another holder races a
split that has run four times as long as expected, and the loser's next split is the smallest. That one
ends, and gives the verdict. The three runs took 30.8, 30.8 and 32.1 s before, and 26.7, 26.9 and 26.9 s
after, against 26.5, 26.9 and 26.6 s undisturbed.

## What follows from a verdict

It changes preferences only: partitions, copies and broadcasts go elsewhere if they can. We did not
reuse quarantine, since that gives a worker no maps at all, and its speed may be needed.

**A wrong guess.** We expected that capping a slow port's speed in the map plan would be enough. In
the simulated sort below it was not: 93.4 s against 37.7 s. An idle worker takes any input that it
holds, whatever its share, so it still mapped 260 MB. Now one that maps faster than it can send
takes only input that nobody else can. It mapped 93 MB, and the job took 39.5 s.

## Results

One fast reducer's port is slowed after a fifth of the time, and another's syncs take 30 s.

| run | undisturbed, s | sick, s | ratio |
|---|---|---|---|
| simulated `congested`, port at a tenth, seeds 1 to 3 | 30.9, 30.6, 30.4 | 34.7, 32.8, 32.5 | 1.12, 1.07, 1.07 |
| simulated sort on 64 workers, port at a twentieth | 40.7, 40.1, 40.8 | 41.7, 41.2, 47.3 | 1.02, 1.03, 1.16 |
| `congested-sick` in the lab, once, at a load of about 55 on 32 cores | 30, assumed | 38.1 | 1.27 |
| the same on a later commit, at a load of about 100 | 30, assumed | 36.9 | 1.23 |

In the first lab run the port was named after 4.2 s and the disk after 5.2 s. In neither was another
worker named, or anything mapped again. An undisturbed run just before the second took 40.0 s and
named nobody, so the load moved the times by more than the sickness did. The ratio in the lab is
still to be measured on a quiet machine.

## The diagnosis

- *The switch was blamed though mapping needed longer.* The verdict compared what more slots and
  more workers would save, and also called any full switch the limit. Now it compares the two times
  that it prints, and slots that are full of something else have a verdict of their own.
- *Distinct words were called a hot key.* The leader sees only a partition's size, so it now says
  "a large partition", and gives both causes.
- *158 s were predicted after one tiny job.* Speeds that rest on under 1 MB and 1 s for every worker
  are now forgotten when their job ends, and a report's bound uses only the job's own speeds.

After one simulated job, `plan` gave 1.00, 0.99 and 0.87 of the time of a job limited by mapping,
one limited by the switch, and a staged one. It leaves reducing out of a one-stage job.

## Left

- A straggler is still the worker that mapped last, even if it was making up for a lost one.
- A slow port's waiting map output has to cross it, and so does input that only it holds.
- Ports of two speeds are told apart only if the slow ones are a minority, and below `port-rate`.
- A split that has become very slow is raced only when another worker is idle, and holds back every wave
  until then.
