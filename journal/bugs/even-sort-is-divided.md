# A sort of even keys is sometimes divided, and takes up to five times as long

**Found by** CI, when [labels](../blob-labels.md) changed the course of the simulator's seeds. Two tests of the forecast failed, since their earlier job, a sort, had become slower: in one it took 52.9 s where it had taken 38.6.

**Were labels the cause?** No. We ran that sort, of 0.9 GB on 40 workers of mixed speeds, with 100 seeds before and after.

| | median | seeds over 50 s | worst |
|---|---|---|---|
| before labels and hashes | 38.3 s | 15 | 195 s |
| with them | 38.3 s | 8 | 169 s |

In the two slow runs that we traced, both from before labels, the leader divided four partitions though the keys are even and nothing had failed. Their pieces were reduced about 20 s after the others, and in one run two further divisions cost
almost two minutes more. We have not found why it takes those partitions to stand out.

**What had changed the seeds.** A job's label took draws from the world's stream of random numbers, and its reserved ids changed the keys that each attempt samples. The simulator now keeps both apart.
The sort's trace then agrees with the old one to the microsecond, until the old leader asks the workers about files without a hash. Every file has one now, so the old runs cannot return exactly.

The test of a worker that is lost late failed by chance as well. It wants over 15% of the time to be charged to lost work, and 14 of 30 seeds charge less, both before and after. The mean times are 23.0 and 22.8 s.

**Fix.** None yet. The forecast's tests run one seed, which does not meet this bug now. Any change to the leader's messages may make it do so again.

**Test.** `a_sort_of_even_keys_is_not_slowed_by_divisions` is expected to fail. It tries seeds until one shows the bug.
