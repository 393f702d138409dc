# A simulator of 240 machines

**Problem.** On 240 virtual machines of one core, four nights took 50, 158, 172 and 123 s. A first model of that cluster gave 39, 39, 90 and 69 s, so no simulation showed the slow ones.
Its speeds were constant, a transfer took no core, and proofs and deliveries were nearly free.

## The causes

`Machines` (`sim/src/machines.rs`) has one set of constants for all four scenarios. No other scenario uses it.

| Cause | In the model | From |
|---|---|---|
| Machines differ for good | by a deviation of 14% | 33 seconds of the speeds of 237 machines, whose mean was 157 MB/s |
| Each varies from second to second | by 31%, of which 0.38 is left a second later | the same record |
| One transfer carries less than its port | 64 MB/s of 125 | long transfers; plain TCP carried 58 to 79 MB/s for half of 16 pairs |
| Round trips differ | 0.8 to 3.2 ms | 0.9 to 3.8 ms between 16 pairs |
| A transfer takes both ends' cores | 70% while it sends | **fitted:** holders that served reads mapped at 50 MB/s in place of 180. Plain TCP without a cipher took 11 to 54%. |
| It also has a fixed cost | 1 ms at each end, and 1.5 ms more for a signal to a machine that computes | **fitted:** 335 kB held a slot for 11 to 18 ms, and 5 kB for about 6 |
| A map is timed by the clock | so what transfers take of its core shows in its speed | the real worker |
| Files lie in sets | twelve on the same two machines | the real input |
| A proof takes the core (`-lazy`) | 700 MB/s | an adoption of 10.7 GB a machine in 16 s |
| Storage takes its time | 3.4 GB into six ports | the real delivery |
| Sums and columns are made from pileups (`-store`) | at the speeds of the simulated biobank | [nights](nights.md) |

## Against the real nights

Seconds until the delivery, with the engine as it ran there. Each is one run with seed 1.

| | `machines-240` | `-lazy` | `-rack` | `-store` |
|---|---|---|---|---|
| **Real** | **50** | **158** | **172** | **123** |
| With varying speeds, and a fixed cost of 0.3 ms that delays no signal | 43 | 105 | 123 | 92 |
| And round trips that differ, and 1 ms | | 120 | 110 | 99 |
| **And files in sets** | **45** | **125** | **153** | **100** |
| ÷ real | 0.90 | 0.79 | 0.89 | 0.82 |
| Mapped, real and simulated | 39, 39 | 119, 105 | 79, 77 | |
| Committed | 46, 42 | 131, 120 | 151, 151 | 101, 86 |
| GB mapped again | 0, 0 | 800, 800 | 16, 0 | 0, 0 |

The runs with round trips that differ were made on a build that had [the new planner](small-transfers.md) with its overhead held at the old 1 ms.

The sets mattered most for the lost rack. Scattered files spread a lost machine's work over dozens of others, and sets over four.

## What it still gets wrong

- **All four are too quick.** Most of the gap is the delivery, which took 16 to 27 s after the three slow nights and takes 2 to 14 s here. A transfer delays only maps in the model, and no other task.
- **The whole VCF has 49,000 transfers, where the real one had 138,000,** and commits 3.4 s after its maps in place of 7. A later real run showed two reasons. Its trials overstated the last stage's bytes fourteenfold, and it expected 1,050 s of reduces where the model expects 22. Both call for more waves and reducers.
- **A map's order comes back too soon,** after 1.6 ms where real ones took 3.3 to 4.2.
- **The 1.5 ms are not the kernel's.** We guessed that a waking thread waits for a map's time slice. On Linux 7.3, a thread on the core of a busy one at niceness 5 was woken 0.07 ms late, with any slice from 0.1 to 10 ms. The machines' tunnels and hosts are likelier.
