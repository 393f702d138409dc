# Inflating sixteen blocks at once

Inflating was 43% of the CPU of a job on binned BAM, and 59% on unbinned. libdeflate spends 21 to 29 cycles on a symbol of such
files, and 9 on one of PacBio reads, which are nearly all literals. The difference is most likely wrong guesses of whether a
literal or a match comes next; we had no hardware counters to prove it. Counting the instructions of a decoder without that branch
gives a floor of about 5.5 cycles a symbol. A prototype in C reached 2.0 times libdeflate, and made 2.3 the target.

All figures are from one busy Emerald Rapids guest, where absolute times moved by a half. So the rivals took turns on one core every
128 blocks, and the best of three counts. Ratios still move by about 5%. "AVX2" means that code on this processor.

## The design

BGZF blocks are independent, so each lane of a vector decodes its own (`pileups/src/bgzf/batch/`). A lane makes one table lookup
in a step, and may queue one copy of 32 bytes. The copies are made during the next 30 steps, while the gathers wait.

| times the speed of libdeflate 1.27, with the checksum, on files that nothing was tuned on | AVX-512 | AVX2 | AVX2 without gathers |
|---|---|---|---|
| binned, by samtools | 2.35 | 1.42 | 1.35 |
| the same at level 1, by htsjdk, by zlib and by ISA-L | 2.18 to 2.35 | 1.29 to 1.44 | 1.20 to 1.35 |
| the same in many small DEFLATE blocks | 2.28 | 1.73 | 1.68 |
| unbinned | 2.31 | 1.38 | 1.23 |
| 250 bases; heavy tags; unsorted | 2.19; 2.31; 2.13 | 1.44; 1.31; 1.25 | 1.41; 1.29; 1.18 |
| HiFi; nanopore | 1.28; 1.27 | **0.96; 0.95** | **0.99; 0.96** |

The short reads have simulated bases and real qualities. A real HiSeq X file gave 2.05, 1.23 and 1.22, and real PacBio reads 1.05, **0.87** and **0.88**.
The losses are from a harness that starts afresh every 128 blocks; in a split, the pause below keeps growing.
The prototype ran at 2.0 to 2.3 and 1.25 to 1.8 in the same turns on short reads, so safety cost nothing that we could measure.

On a cluster of two workers, a million binned reads took 1.24 CPU seconds with `SLUICE_SIMD=portable`, 1.12 with AVX2 and 0.93 with
AVX-512. A region of 1 Mb took 277, 218 and 193 ms, and a hundred small regions 362, 323 and 271. That variable also widens the counting.
Files of 35 and 134 kB took the same time at every width.

## What is left to libdeflate

- **Whatever is odd**: an incomplete code, bytes after the stream, a wrong length or checksum. So every error is still libdeflate's.
- **Batches that keep fewer than 6.5 lanes busy.** With AVX-512, 4 blocks ran at 0.7 to 0.8 times libdeflate, 6 at 1.1 and 8 at 1.45. A batch never reads past its
  split or its chunk of the index, so a region of a few hundred bases often gains nothing. One batch across several chunks was not tried.
- **Blocks that are mostly literals.** A batch counts its steps, copies and matches. At 6 cycles a symbol and 28 more a match, that says whether libdeflate would have
  been faster. If so, batches pause for twice as many bytes each time. We rejected judging by the first header, since a long read's bases and qualities have different codes.
- **Stored blocks**, mappers with less than 6 MB, and processors without AVX2. A batch takes up to 2 MB, which comes out of the counter's share.
  Each thread keeps 1.1 MB of it between tasks, so that a small split does not fault in fresh pages.

Each process times twelve rounds of each kernel when it meets its first batch, and keeps the fastest. That is about as many steps as one batch has.
We had no processor with slow gathers to try it on.

## What failed

**Decoding to tokens first** (e71c5734, "Try inflating many blocks by way of tokens"). Thirty-two lanes wrote tokens, and each block's text was made only when it was read.
The guess was that this would keep tables and text in the first cache, and reach 2.6 to 3 times libdeflate.

| with AVX-512 | binned | unbinned | HiFi |
|---|---|---|---|
| tokens, made into text by a scalar loop without branches | 1.48 | 1.31 | 0.99 |
| tokens, made into a list of copies by vectors | 1.34 | 2.10 | 1.26 |
| copies queued by the lanes, and made while the gathers wait | 2.22 | 2.13 | 1.37 |

The scalar loop had 24 instructions a token where we had reckoned on 10. In the second form, half of the time went to the tenth of the symbols that are long or overlapping
matches. Above all, neither overlapped the stores with the gathers.

| smaller changes, each by itself | result |
|---|---|
| Sorting the symbols by length while the header is read | 1.8 to 2.1 became 2.3 to 2.5 on small DEFLATE blocks; kept |
| Staying in the vector code until some lane ends a block, and 11 copies a step | from about 2% behind the prototype to about 4% ahead; kept |
| Aligning the indexes that the kernel without gathers spills | it had run at half its speed under the profiler, which moves the stack; kept |
| Giving a second block to lanes that finish early, for long reads' uneven blocks | a loss until the batch's length was chosen to fill the lanes, and then within the noise |
| 32 lanes, or 24 with AVX2 | 10 to 20% slower, and no different |
| Tables of 10 and 8 bits; rounds of 15 or 60 steps; prefetching | no better |
| Copies of 16 bytes | 10% slower |

## The rest of the reading path

On binned BAM the checksum is 1.5% of the job, and the kernel's copy 2.7%, so neither was changed. Records are parsed where the batch wrote them. Reads end
at multiples of 64 kB, so that a worker hashes them in place. `kmers` does not use batches: inflating was not among the ten hottest functions of its profile, the last of which had 2.6%.

## Safety

No sanitizer sees a gather. So every index and every copy's place is clamped in the vector, and no `unsafe` depends on the input or on a table being right.
The property tests put the input and the output against pages that cannot be touched, and include codes of 15 bits that no library writes.
The fuzz target `inflate` forges the checksum, so that it hides no mistake. In 499,589 inputs under AddressSanitizer it found no difference from libdeflate.
Before that it overflowed the pause, which now has a limit.

Under QEMU 7.2, the AVX2 kernel never returned. That emulator ignores a gather's index if it is in register 4, which four lines of C confirmed. It showed that a run
ended only because the tables were right, so a lane now also stops at the end of the input.

Here the checksum catches that fault, and libdeflate takes the block. CRAM has no checksum of what it decodes, and gave wrong rows. So its gather is now written in assembly, with
the mask in register 4. A test with a known answer was rejected, since it would have to reach each compiled form of the round.

Under QEMU 10.0, as `qemu64`, Sandy Bridge, Haswell and EPYC Rome, twelve files
gave the rows of 43c42085: binned, unbinned, HiFi and nanopore reads, each as BAM, CRAM 3.0 and CRAM 3.1. So did an unoptimized build for aarch64, under QEMU 7.2.
