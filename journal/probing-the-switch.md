# Probing the switch

**The problem.** An operator seldom knows how many transfers a switch carries, and a tool that floods it to find out
would break the one promise that the cluster makes about it.

**The choice.** The probe is an errand of the leader, like an upload. Its bytes are filler that waits for slots like any
other, so it can see only up to the configured count. It doubles the transfers until each gets under four fifths of a port,
and then divides: the best total by the best rate of one. So it needs no search for the knee, and finds counts that it never
tried.

To tell 48 from 47 takes rates that are right to 1%. Bytes over the time of a step would count its tail, when too few
transfers are left to fill the switch. So the rate comes from the receivers' progress reports, interpolated, over the time in
which all transfers ran. Only this way was built.

**Measured** in the lab, configured at twice its count, on a busy machine (load 36 to 80 on 32 cores):

| workers | the lab's switch | found | a port, Mbit/s | all, Mbit/s | seconds |
|---|---|---|---|---|---|
| 16 | 4 × 20 Mbit/s | 4, 4 | 19.1 | 76.4 | 23, 21 |
| 32 | 7 × 10 Mbit/s | 7, 7 | 9.54 | 66.8 | 28, 26 |
| 24 | 12 × 5 Mbit/s | 12 | 4.75 | 57.2 | 24 |
| 48 | 20 × 3.3 Mbit/s | 20, 20 | 3.16 | 63.1 | 30, 48 |
| 100 | 48 × 3.3 Mbit/s | 48, 48, 48 | 3.16 | 151 | 35, 54, 34 |

The total did not fall with twice as many transfers as slots, so the count cannot be found by looking for a drop.

**What it cannot tell** is what the transfers contend for. On loopback, on the same busy machine, one carried 16.7 Gbit/s
and two 16.1, and it advised one slot, where there is no switch at all.
