# Sixteen cores on one machine

`bench kernel` wants 16 cores to be 11 times as fast as one, in twice the CPU of `bgzip -t`. We had 11.3, 10.6 and 12.3
times, and 1.70 to 1.88. Times here are from a 32-core virtual machine that ran nothing else; shares of a profile are from a busy one.

## Where the time went

We counted the running threads in every few milliseconds of a profile of 1 GB. Of about 760 ms:

| | before | after | what changed |
|---|---|---|---|
| mapping's tail | over 100 ms | 4 ms | There were four equal splits a thread. Now each is 1/31 of what is left, down to 512 KiB. |
| from there to reducing | 22 ms | 12 ms | Threads queued for one folder's lock to make and delete runs, and were started anew for each phase. Now they last, have a folder each, seal 2 batches a thread and not 8, and wait for a thinner sample to be sorted. |
| start, and assembling and syncing | 16 and 20 ms | 16 and 16 ms | Next to nothing. |

We had suspected the reference, a hot partition and the syncs. None of them mattered at this size.

The rest of the loss is not waiting. Sixteen copies of `bgzip -t` at once each took 1.1 to 1.2 times the CPU of one alone, and
sixteen separate jobs of ours, of one thread each, 1.14 to 1.34 times. So no program gets 16 times on this machine, and the benchmark now
gives `inflate_speedup` beside its own. The same slowing is in the CPU ratio, which sets our 16 threads against one `bgzip`.

Splits of 1/23 of what is left, down to 1 MiB, were no faster. Fewer batches and partitions took `wordcount` from 0.61 s to 0.53, and
left `variants` as it was. Their price is disk: half of the map output may exist twice while it is sealed, where an eighth did.

## The kernel

Inflate and its checksum were 48% of the profile and are 53%.

- A loop over the set bits of a mask ends in a mispredicted branch, three times a read. Logging six bits at once, set or not, and
  testing four qualities at once for a faint end, took the loop over a read's bases from 12% to about 9.5%.
- While reads come in order, a pile is emitted once they have passed it. Peak memory halved.
- Tallying in bytes with carries, not in 32 bits with a bitmap, took that step from 5.5% to 4.3%.
- **Failed:** walking the tags by a table of sizes, with a search for a text's end in 16-byte words, in place of a jump and
  `memchr`. It went from about 5% to 6.5%.
- Wider vectors were not tried: no instruction of the loop stands out, and the comparison is a small part of it.

## Results

`bench kernel`, seeds 811 to 813, old and new in turn:

| | before | after |
|---|---|---|
| 16 cores against one | 12.0, 11.4, 10.7 | 12.0, 11.7, 12.0 |
| the same for `bgzip -t` | | 14.4, 14.3, 14.5 |
| CPU ÷ `bgzip -t` | 1.85, 1.78, 1.86 | 1.81, 1.76, 1.81 |
| seconds on 16 cores | 0.64, 0.65, 0.68 | 0.58, 0.59, 0.57 |
| seconds on one | 7.6, 7.5, 7.3 | 7.0, 6.9, 6.8 |
| MB at ten times the data | 273, 271, 269 | 126, 124, 122 |

The CPU ratio gained less than one core did, and is within its noise. Other input, in seconds on 16 cores (median of five) and on one (once):

| | before | after | speedup now |
|---|---|---|---|
| 475 MB in files of 500 kB | 0.41, 3.8 | 0.36, 3.7 | 10.1 |
| 465 MB in one file of 16 samples | 0.35, 3.4 | 0.31, 3.2 | 10.3 |
| 712 MB shuffled by name | 0.54, 4.8 | 0.52, 4.7 | 9.1 |
| `wordcount`, 421 MB | 0.59, 3.4 | 0.54, 3.2 | 5.8 |
| `kmers`, 136 MB | 0.45, 3.4 | 0.43, 3.5 | 8.2 |

Unsorted reads and `wordcount` keep the cores busy, but take 1.5 and 2.3 times the CPU on 16 of them: a split combines only its own
records, and more threads mean smaller splits. Unsorted reads now take about 5% more CPU on 16 cores than they did.

## Two checks of the seams

The leader and the local runner each walk a file's splits and compare seams. We left both. What they share is one comparison: the leader
stops at the first break and frees a tile for later, while the runner maps the split again on the spot and walks on.

## A tiny job

A file of 200 kB had come to take 20.1 ms of CPU on 32 cores, against 17.5 at 43c42085. On one core the two were equal, so the map was not to blame.
The threads were: every step of the local runner woke all of them, even for one task, and there were twice as many calls of `futex` as before. A step with one task now wakes one thread.
A needless join of checksums and a copy of the command line's grammar went too, which the profile put at 2% and about 1%.

On 26 cores of a busier host, where a thread costs more, the medians of 60 runs in turn were 74 ms at 43c42085, 86 ms before this change, and 56 ms after it.
