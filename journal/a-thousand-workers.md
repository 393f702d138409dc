# A thousand workers, and what the leader can follow

**Problem.** `bench thousand` cuts 880 MB of shuffle into some 200,000 transfers of a few kB, and the leader stages and grants each.
Its target is 1.20 times the bound. **It was not met** by what is told here, but later, by [convoys](convoys.md) and by [sharing out hot sites](hot-sites.md). Figures are single runs on seed 1, on an idle machine of 32 cores unless said.

**The search.** In a profile (a fifth of the data, a busy machine) one closure took half of the leader's time. We took it for the
search for free ports, which walked all 1,000 senders after every report while the few reducers were busy, and `bench slots` bore that
out. The search now starts from the receivers when few are free: with 60 reducers, 32,000 grants a second became 580,000 (busy machine).
The slowest of the four shapes now gives 422,000. Always starting from the smaller side cost 0.3 to 0.5 s in four simulated runs of
`lab-thousand`, so senders still take turns unless they are eight times as many. Simulated `lab-tight` went from 60.8 to 61.2 s.

**Fewer messages, or fewer transfers.** A fifth of that profile was in sending, so we tried granting a short transfer an idle slot
together with its staging, which saves two of four writes.

| | reducers | transfers | shuffled at | wall | ÷ bound | leader's CPU |
|---|---|---|---|---|---|---|
| the new search | 240 | 194,747 | 83.5 s | 100.0 s | 1.93 | 60.8 s |
| and early grants | 240 | 194,232 | 90.0 s | 106.5 s | 2.06 | 65.4 s |
| one reducer a slot, early grants | 120 | 113,576 | 75.9 s | 92.3 s | 1.78 | 41.9 s |
| **one reducer a slot** (a later commit, with other changes) | 120 | 116,653 | 73.1 s | 89.5 s | 1.73 | 42.7 s |

Early grants gained nothing, and were taken out. The planner now keeps to about 4,000 transfers a second, down to one reducer a slot.
That number comes from this lab. The simulator, whose leader costs nothing, says the opposite: 1.03 with 240 reducers, 1.11 with 123.
The leader averages 0.48 of a core and peaks at 148 MB.

**What is left.**

- *Four parts of 2.0 to 3.5 MB,* of 53 MB in 480: presumably the cohort's four hot sites. The largest took 14.8 s to leave through its
  one port. Even an instant shuffle would so end at 1.26 times the bound. The cure is to divide a part by its output, not its input.
- *The shuffle ends 23 s after the maps.* Only 50 to 68 of 120 reducers receive at any moment, while the leader is about three quarters
  busy. We did not find where the rest of each turn goes. `bench exchange` falls short too: slot use 0.84 with 400 workers (0.79 with
  a second lab on the machine), against a target of 0.95.

**Where the turn went.** We had blamed the hand-over, and a profile seemed to agree: a send costs the leader 30 to 50 µs, over half of
it in waking the receiver. But timing the phases in the slot table (`exchange`, busy machine) showed grant to last byte at 26 to 28 ms for 25 ms
of bytes, while *connecting* took 8 to 12 ms on average, not the fraction of one that we had allowed for: its small packets wait in the
core's one queue whenever the host is late. With 18 transfers staged ahead, 30 to 56% of freed slots found none ready. So we let the
number ahead grow with the number still connecting (`67fefe1`). On the busy machine that seemed to help: 0.83, 0.83 and 0.92 of the switch's rate,
against 0.82, 0.85 and 0.81. It did not. With both builds run in turn on each of 21 virtual machines, for 14 s of steady shuffle, it carried 0.911 on
average against 0.921, and was taken out. The same runs showed what does decide: one build gave 0.73 on one machine and 0.99 on another, and
mostly the same again when repeated there. On a host that runs the core's queue promptly the hand-over is all but invisible. The baseline commit
averaged 0.935 against that build's 0.915, so about 0.01 has been lost since to something else, perhaps to merging during the shuffle.

**Not built:** staging the next transfer into a port that is still busy. With one reducer a slot, every turn now waits for its connecting.

**A wrong guess: that resent bytes were tail-loss probes.** With 40 workers and no drops, the kernels counted 1 probe, 187 fast
retransmissions and 80 reorderings. The likely cause is the lab's switch, which lets packets under 128 bytes go first, so that a
transfer's short last packet overtakes the others: 67 of some 1,600 connections went into recovery, and one in twenty ends in such a
packet. Nothing was changed.

**Two loops that the simulated leader hid.** The simulated leader costs no virtual time, so two loops that would have stalled a real one
showed only as the simulator's own processor time: 840 s for `simulate customer-fast`, and 108 s for `customer`.

- *All input was listed again at nearly every tick.* A stolen split needs its file's header. That was asked of the holders of the file's first
  block, and if those had not started, the attempt was given up. Any attempt that was given up had all input listed again, which takes 150 ms at
  this size. Every block is stored with the header and the bytes that follow it, so these now come from the split's own holder. A split that is
  given up goes back into its group. When copies of the input move, it is listed again with the next plan, and no longer at the next tick.
- *Every report revisited all closed waves.* The leader now keeps the set of waves that have changed.

One run of each then took 55 s and 76 s of processor time, on a busy machine. The leader counts the steps of its long loops, and
`sim/tests/leader_work.rs` bounds them. Without the first repair its job lists the input 643 times, and without the second an event costs 84
steps instead of 9.
