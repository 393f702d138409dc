# Keeping a worker inside its memory

**The problem.** `--memory 64MiB` must hold with maps, seals, reduces and transfers all going on at once.

**The choice.** Fixed shares, so that no task waits for memory: 16 MiB for the process and its transfers, a quarter
of the rest as slack, and the remainder split evenly among `threads + 2` lanes. One spare lane keeps maps and reduces
from shutting each other out, and the other is for seals. If a lane would get under 12 MiB, the worker takes fewer
threads and tells the leader so. At 64 MiB that is one thread.

**A wrong guess.** The shares were expected to settle it, and for one job they did: 20 to 35 MiB. But with many jobs
the peak crept up, and the memory stayed after they had ended. glibc raises its threshold for `mmap` once a large
buffer is freed, and then keeps such buffers in each thread's arena. Three workers of 64 MiB ran six rounds of four
jobs at once (`sort`, `wordcount`, `kmers`, `variants`), one run each, on a busy machine:

| | peak of each worker, MiB | afterwards | system time, s |
|---|---|---|---|
| default | 54, 46, 55 | 43, 46, 53 | 9, 6, 9 |
| four arenas | 51, 43, 49 | 47, 39, 45 | 8, 8, 8 |
| threshold fixed at 1 MiB | 32, 32, 33 | 23, 23, 22 | 9, 10, 10 |
| threshold fixed at 128 KiB | 31, 33, 31 | 20, 21, 22 | 8, 12, 9 |

Workers with under 256 MiB now fix it at 1 MiB. Larger ones are left alone: with 256 MiB and eight threads, ten jobs
peaked at 144 MiB.

**Hard input**, on three fresh workers of 64 MiB, with the same output as on one machine (for `variants`, the same text):

| | highest peak, MiB |
|---|---|
| `variants`, 568 MB in 40 samples | 22 |
| `variants`, 435 MB unsorted | 22 |
| `wordcount`, 302 MB, two fifths of it one word | 20 |
| `sort`, 200 MB with one key | 17 |
| `kmers`, k = 31, 35 MB | 21 |
| `variants`, 750,000 different insertions of one sample at 300 positions | **110** |

The last broke the budget: one sample's window was one record, and a record is held whole. [Crowded windows](crowded-windows.md)
has the later figures.

**Idle.** 1,000 workers against a stand-in leader, in plain text on a busy machine: all had said hello 1.0 s after
the first was started, and together they took 333 MiB (proportional set size) and 0.31 cores. In the first seconds
without a leader they took 1.05 cores; the pause between calls grows with the outage.

**Many contigs.** With 200,000 of them a worker of 64 MiB took 81, and 92 with `M5` in the BAM's header. Each name was held up to
five times, and the VCF's header whole. With tables of numbers into the one list, it takes 58 and 74 (one run each). Less would
need the names packed into one buffer, which has not been done.
