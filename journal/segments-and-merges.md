# Segments and merges

**The problem.** A reducer may be given 100,000 segments of a few bytes or a few of gigabytes, with 8 MiB to merge
them in. In the 400-worker exchange a segment is about 15 kB, so every byte of framing is paid 160,000 times.

**The format.** Blocks of up to 64 kB with front-coded keys and a chained CRC. A small segment costs 6 bytes, and a
record 3. zstd is tried on each block and kept if it gains 3%; after a failure it is tried ever more rarely, and does
not show in a profile of `sort` on random records. 500 MB of those became 505.5 MB of segments.

**Fan-in by memory, not by count.** A fixed fan-in is too low for tiny segments and too high for ones with huge
records. A segment's last byte gives the size of its largest block, so a merge knows what each reader will cost
before it opens it. The same byte keeps a damaged length from causing a large allocation. Readers open the file for
each block and hold no descriptor. Tests with a counting allocator hold 100,000 tiny segments, and 50 with 900 kB
records, under 8 MiB.

**What profiling gave**, on one thread of a busy machine:

| Change | Job | Before | After |
|---|---|---|---|
| a merge compares one 128-bit number (prefix, length, reader) | `kmers -k 21`, 219 MB of FASTQ | 13.3 s | 12.0 s |
| that, and touching the next 16 sorted records together | `sort`, 500 MB, user time, mean of 4 | 1.83 s | 1.51 s |
| those, and looking words up in batches of 256 | `wordcount`, 396 MB | 5.6 s | 3.7 s |

The merge was 30% of the profile of `kmers` on four threads, and we expected more from its change: another run after
it took 13.0 s under the profiler. What is left is spread over sorting, zstd and copying. `jellyfish count -C` took
22.2 s on one thread for the same reads.

**One machine.** Cuts are chosen after all splits are mapped, at the price of one more pass over the map output,
because a sample of the first splits of sorted input says little about the rest. `variants` on 1.34 GB took 11.03 s
on one thread and 0.91 s on 16 (12.1 times; means of 3, with a load average near 20 on 32 cores). Jobs that combine
scale worse, since more and smaller splits combine less: from 1 thread to 16, the sealed output of `wordcount` grew
from 14 MB to 57 MB and it ran 7.8 times as fast; `kmers` ran 5.7 times as fast. Those two are from before the changes
above, and that cost is not cured.
