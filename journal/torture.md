# The torture test, and what it found

**The problem.** The simulator runs the real leader, but its workers, sockets, disks and consensus are models. Whether the
promises hold for processes could only be learned from processes.

**The choice.** Drive the command line alone, record every call with its start and end, and let a checker that sees nothing
else judge the record. The checker has a test of its own: an honest history, and twenty lies.
[The guarantees](../docs/reference/guarantees.md) say what it demands. All runs below were on a busy machine, about ten labs at a time.

## Found

| by | defect |
|---|---|
| `two_workers_that_never_reach_each_other_…` | A partition went back and forth between the two for ever. Each lacked only the other's segment, and the search for a better reducer looked only at segments not yet sent. |
| torture, seed 38, 12 analysts | After a change of leader, more jobs ran than `--max-running`. The new leader chose its own, and then also started each job that a worker held work for. It now hears the workers first. |
| writing the clients | `data adopt` leaves out, silently, what only absent workers have. It now warns, but still goes ahead. |

Random faults could not find the first, since all of them end within seconds. So permanent faults have stories of their own.

## Counts

| | runs | workers | faults | jobs | violations |
|---|---|---|---|---|---|
| first form of the test | 12 | 8 | 769 | 1,277 | 0 |
| with long transfers, slow maps and slow reduces | 19 | 3 to 40 | 2,186 | 2,828 | 7, all in seed 38 |
| the same | 2 | 400 | 117 | 259 | 0 |
| after the fix, seed 38 again and ten more | 11 | 3 to 40 | 1,039 | 2,458 | 0 |
| the same | 2 | 400 | 122 | 376 | 1 reported, see below |
| after twenty more commits | 4 | 8 | 142 | 283 | 0 |

In the eleven runs after the fix, clients made 68,634 calls, of which 262 ended with an unknown outcome and 1,245 were refused as
busy. 4,785 folders were compared, 216 leaders were seen, and 376 jobs mapped something again. In every run the meter's peak
equalled the slots. One of the eleven was in plain text, and three had five schedulers.

**The one report at 400 workers** (seed 104) was of four blobs with one copy, and we put it down to the audit. It looked at the
disks twice, within 40 ms of a client's removing an output: the first look found no such blob, and the second, it seems, found the
deletion half done. The catalog had two copies of everything, and all was read back right. The audit now excuses such a blob
only if it then vanishes. The seed was [run again](independent-check.md), without a violation.

With 180 workers and about 25,800 transfers waiting, the leader was killed, paused and cut off, once each. No map was
redone (the input had been deleted), and the switch carried no more than map output, parts and a twentieth of the input.

## Teeth

`scripts/mutation-tests.sh` applies each patch of `scripts/mutations` to a copy, and runs 1,000 storms and one short torture.

| broken | storms that fail | torture |
|---|---|---|
| deduplication: voided segments stay at their reducers | 151 | P1: wrong files, from several kinds of job |
| the second copy: commit with one | 969 | P3: outputs that can never be read |
| fencing at the leader: a slot is free as soon as its transfer breaks | 117 | P4: 4 transfers in 3 slots |
| fencing at the ends: they ignore the end of their lease | none: it only models the ends | P4: 4 transfers in 3 slots, in each of four runs |

**At first torture caught neither break of fencing,** and its first 769 faults say little about P4. Its transfers were so short
that none outlived a lease. Now one client hauls blocks of four seconds, and faults aim at those. A sender killed behind a slow
port then exposed the leader's half.

**A wrong guess:** that cutting both ends off from the schedulers would expose the other half. It does not. The leader renews a
silent transfer's lease for 1.5 s more, so the slot is reused after about 3.6 s, and the ends drop their sessions after 3. The
lease decides only when both ends are paused for longer than that, and wake with bytes to write. The pause now always lasts that
long, and `ends_that_wake_when_their_slot_is_anothers_send_nothing` failed three times out of three with the patch.

**Later the torture test lost that tooth.** The leader now holds a silent sender's slot for up to two minutes, which outlasts every pause, so
the patch alone gave no violation. With that hold removed too, it gave 4 transfers in 3 slots again (one run each). The ends' own fence
still matters in longer pauses, so the script now demands that the exchange's suite of fencing notices the patch.

## Not shown

Loss of power; two machines lost before a repair; clocks that run at different rates. The gaps in P4 when both ends are paused
were never seen, and nothing aims at them. Killing a sender whose port had slowed to 100 kbit/s, once, did not overrun the slots.
