# A faster map

**The problem.** After [counting by columns](real-genomes.md), every target for real genomes was still missed, and a large file gained least.

**Why the gain shrank with the file.** The new map did not get slower. On the quiet machine it took about 310 ns a read on one chromosome and 300 on five, and its profile has the same shape
at 135 MB and at 850 MB. But 9f91f8c7 took about 530 and 380 ns, since its second decoding costs the same in any file. So only fewer cycles for each read could help.

## The result

**Of six targets, the two for one chromosome with four levels are met.** An exome meets its own on a reference of a quarter of the size, which favours it. A large file, eight levels and BAM still miss.

These are CPU seconds of a whole job on one thread with AVX2, on simulated files that nothing was tuned on and a reference of 0.8 Gb. The machine was a busy Emerald Rapids, so the two programs ran at once on one core.
Each figure is the median and the range of three such races. Every VCF was the old one's.

| | 9f91f8c7 | a256dfac | Ratio | Target |
|---|---|---|---|---|
| Chromosome 19 at 30×, CRAM 3.0, four levels | 11.5 (11.4 to 11.5) | 5.57 (5.52 to 5.59) | 0.48 | 0.55 |
| The same in 3.1 | 12.8 (12.4 to 12.9) | 5.95 (5.93 to 5.97) | 0.47 | 0.55 |
| Chromosomes 18 to 22 in one file of 1 GB | 40.5 (40.4 to 40.5) | 25.7 (25.7 to 25.8) | **0.63** | 0.55 |
| Chromosome 19, eight levels | 14.9 (14.8 to 14.9) | 6.50 (6.46 to 6.53) | **0.44** | 0.42 |
| Chromosome 19 in BAM | 7.67 (7.57 to 7.68) | 7.04 (7.00 to 7.11) | **0.92** | 0.7 |
| A quarter of an exome | 8.86 (8.84 to 8.91) | 4.28 (4.24 to 4.29) | 0.48 | 0.6 |

One thread took 39 to 70 MB, where it took 32 to 62.

The quiet AMD EPYC of family 25 ran only the map, on files of the shape that was tuned on, and without the last small changes. These are its CPU seconds over those of a1fe2248, by the medians of three alternating runs.
The product with the earlier ratio suggests what that machine would give against 9f91f8c7, though the reduce has not gained.

| | CRAM 3.0 | CRAM 3.1 | Eight levels | BAM | Exome |
|---|---|---|---|---|---|
| Measured | 0.77 | 0.76 | 0.87 | 0.90 | 0.79 |
| Times the earlier ratio | 0.45, and 0.61 for the large file | 0.49 | 0.42 | 0.92 | 0.62 |

There the map of CRAM 3.0 takes 235 ns a read, or 1.6 ns a base.

**Small files have not regressed, but their BAM misses its target of 0.9.** These are the same ratios for four files of 60 MB together as BAM, from 33f73e0a, each the median of three races on one busy core.

| | Binned | Unbinned | NovaSeq | 250 bases | HiFi | Nanopore | Unsorted | No read group |
|---|---|---|---|---|---|---|---|---|
| CRAM 3.0 | 0.62 | 0.65 | 0.62 | 0.56 | 0.49 | 0.68 | 0.77 | 0.63 |
| CRAM 3.1 | 0.69 | 0.68 | 0.86 | | 0.54 | 0.71 | | |
| BAM | **0.95** | 0.90 | **0.94** | **0.94** | 0.69 | 0.81 | **0.97** | **0.91** |

BAM at level 1 took 0.93, and stored BAM 0.95. Files by htsjdk, zlib or ISA-L, with small blocks, or with heavy tags were not timed.

Sixteen threads took 230 MB together on a CRAM of 581 MB, and 3% more CPU than one. Their speed-up needs a quiet machine: `scripts/time-genomes.py` times it, and the table above, for two builds in turn.
[The fuzzers](fuzzing.md#the-maps-fast-paths) have now run on this code.

## What each change gained

No machine here could count cycles. So the work was steered by Callgrind's instructions for each read of 150 bases, with AVX2, on a million reads from the middle of a large file.
The two vector kernels were also raced against their old forms in one process, in turns of under a millisecond, on a busy Emerald Rapids. After each step a hash of all pileups, counters, fingerprints and samples was the same as before.

| Change | Part | Before | After | Time of that part |
|---|---|---|---|---|
| States in registers, all else at fixed places, and bytes dealt to two vectors at once | rANS of qualities | 905 | 645 | 0.84 to 0.90, and 0.91 to 0.96 with eight levels |
| Windows moved as seldom as the stream's rate allows | the same | 645 | 645 | 0.92 to 0.97 of the row above |
| That decoder for the 16-bit words of CRAM 3.1 | the same in 3.1 | | | 0.5, by samples |
| Reads that no sample can want are only hashed | fingerprints and anchors | 393 | 305 | |
| One search of the reference for a run's reads that are copies of it | the same | 305 | 270 | |
| Vectors test the columns, and features change packed bases | records | 279 | 190 | |
| Usual reads are staged, and substitutions take a loop of their own | logging | 210 | 155 | |
| The same for BAM | comparing and logging | 297 | 278 | |
| Sixteen cells at a time, in a loop without calls | coding the pileup | 147 | 96 | |
| Each group of lanes at a fixed place, and the look-up a step ahead | inflating BAM | 1,113 | 1,024 | 0.82, and 0.89 without gathers |
| A shuffle spells the packed reference | an exome's MD5 | | | 0.2, by samples |
| Two vectors of MD5 | the same | | | 0.75, by samples |
| **The whole map** | **CRAM 3.0** | **2,760** | **2,170** | |
| | **BAM** | **3,080** | **2,840** | |

Two later changes to BAM took 2.8% of its map's instructions, but only 1.1% of its time in three races. Walking the tags by an index took 2.3% of the instructions, and searching for `=` in three vectors without a loop took 0.4%.
Whole jobs then took 0.90 of 9f91f8c7 on BAM, and 0.65 on three chromosomes in CRAM, whose path did not change. Those are single races.

Most of this undid what the compiler had done. It kept a loop of four vectors rolled, so that every state lived in memory. Once that was unrolled, it put results off until after the next branch, and spilled their operands.
It loaded eight bytes of input through a general register, and guarded each variable shift. An empty `asm!` that pins a result, and `black_box` on the state that is meant to stay in memory, made it write what was intended.
Reading the hot loop's instructions found each of these in minutes, where the profile had shown only that the loop was hot.

## What stands in the way

These are shares of the map's time on a large CRAM 3.0 with four levels, on the Intel machine, and of BAM on the quiet AMD. Neither map waits for anything: the kernel's copy of the input is 1 to 2%.

| | Share | Instructions a read | Why |
|---|---|---|---|
| rANS of qualities | 30% | 690 | A step of sixteen states has about 50 vector operations, and a read takes 9.4 steps. At three or four a cycle that is 0.8 to 1.0 cycles a base. |
| Fingerprints and anchors | 11% | 280 | The two hashes of version 7 take 145, and must stay. |
| Columns and plain records | 12% | 260 | Wrong guesses of how many features a read has |
| Tally and code | 12% | 235 | Starts and SNVs are still listed cell by cell. |
| The other series' codecs | 9% | 170 | About twelve symbols a read, in 32-bit lanes or by libdeflate |
| Logging | 6% | 155 | |
| Reads with indels, or that cross a window | 6% | 120 | They are 8% of the reads, and take the general path. |
| BAM: inflating and its checksum | 54% | 1,270 | A read takes 59 look-ups and 38 copies. On Zen 3 a step of sixteen lanes takes about 40 ns. |
| BAM: parsing | 10% | 400 | Each of eight tags waits for the end of the one before. |

BAM's target of 0.7 would need all but the inflater to be about twice as fast. The floor of 1.8 cycles a base assumed 0.4 for everything after the codecs, but the hashes alone take about 0.25.

A second profile, of whole jobs, found nothing else that a local change could make much faster. These are cycles for each read at the nominal 2.1 GHz, on shared cores of the Intel machine.
The floors are counted on paper, at three vector operations or four instructions a cycle.

| | Cycles | Floor | |
|---|---|---|---|
| A whole job on CRAM of 581 MB | 780 | | 0.55 would be about 670. |
| The loop of rANS on four levels | 175 | 157 | Each operation that a step loses gives 0.45% of the job. |
| Hashes, and the search for anchors | 72 | 36 for the hashes | |
| Logging; tally; code of the holes | 43; 39; 30 | 18 for logging, and 25 for the other two | |
| Features; columns; laying out | 27; 22; 16 | 20 together | |
| Compressing the VCF | 21 | | A lower level would make larger files. |
| Allocating, copying and clearing | about 40 | | No caller has over 0.6% of the job. |
| A whole job on BAM | about 1,400 | | 0.7 would be about 1,090. |
| The inflater's lanes | about 540 | 255 | A look-up waits for its gather. |
| Parsing | about 130 | 90 | A text tag takes 15 cycles before the next can be found. |

With eight levels the loop of rANS is 32% of the job. Its search takes six operations for each key, and halving the keys by one comparison first would, on paper, save no more than it adds.

**The second decoding** is still over its 2% in files of a few hundred megabytes. On the AMD it was 6% of the map at 135 MB of CRAM 3.0, and 16% at 117 MB of 3.1. On the Intel it is about 1.3% at 1 GB, and keeping the checkpoints takes 1% more.
A name is now found by counting stops, where all of a slice's names were indexed, which had been 1%. The rest is the codec of the names, which cannot begin in the middle, and the excerpts of qualities.

## What failed, and wrong guesses

- **Unrolling alone** took the step of rANS from 96 instructions only to 88, though it had eight fewer operations.
- **A walk over the tags by `get(at..at + 35)`** saved only a third of what `at < end` does, since each tag then tested for an overflow. Its time was the old one's.
- **That fewer instructions would give as much time.** A quarter fewer gave an eighth on Intel, where the three vector ports are the limit.
- **Finding the starts of a column's integers by masks** is in "Find the starts of a column's integers by masks, and index only the names that are wanted". It broke the chain from one integer to the next, but took the same instructions and time, since mates' positions have long integers and waste the masks. It was taken out.
- **Anchors once a slice** would have saved only the search of reads without features. Once a run does the same without any state, and a tighter search had already taken most of the cost.
- For the inflater, prefetching the text, tables of 8 bits, six copies a step, and gathers for only one of its two loads were all no faster on Intel. They were not tried on AMD.
- rANS in vectors of 512 bits was not built. Sixteen streams fill only two of them, and the gain was reckoned at 7% of the map.
