# Sixteen slices of CRAM at once

**The problem.** Large cohorts are kept as CRAM, and a first night is nearly all mapping. At 43c42085 a short read cost 800 to 1,000 ns. Its
qualities took 300 to 415 of those, and decoding, copying and counting its record 310 to 355. The target was 0.45 of that CPU with AVX-512 and
0.5 with AVX2, and 0.7 for long reads. **It is met for binned qualities in version 3.0, and for most long reads. It is missed for unbinned qualities,
for short reads in 3.1, for nanopore 3.1 with AVX2, and mostly for HiFi with 93 levels.**

All figures are from a very busy Emerald Rapids guest, where the same program's time moved by a factor of two. So rivals ran at once on one
core, and only ratios mean much. The new program had the map's crates built as shipped, and the others at a lower level. "AVX2" is that code on
this processor; no AMD or older Intel one was timed. The files have a million simulated reads at 30× with real quality strings, or simulated long reads
at 20×. Each time is of a whole `sluice run`, with its start and its reduce, and each VCF was the old one's.

| CPU, medians of three or more | old, in seconds | AVX-512 | AVX2 |
|---|---|---|---|
| binned, 3.0 | 1.78 | 0.38 | 0.44 |
| binned, 3.1 | 1.23 | 0.49 | 0.51 |
| unbinned, 3.0 | 1.90 | 0.48 | 0.59 |
| unbinned, 3.1 | 1.28 | 0.55 | 0.64 |
| unbinned, 3.1 from samtools 1.16 | 1.86 | 0.53 | 0.63 |
| 250 bases, 3.1 | 0.97 | 0.51 | 0.54 |
| HiFi, 3.0 and 3.1 | 0.90, 0.68 | 0.49, 0.56 | 0.60, 0.60 |
| nanopore, 3.0 and 3.1 | 1.67, 1.28 | 0.62, 0.68 | 0.67, 0.77 |

Single runs with AVX-512, on binned 3.0 unless it says otherwise: written by htsjdk 0.39; `--regions` 0.39; `--memory 32M` 0.37; splits of 2 MB 0.38, or 0.75 if unbinned;
splits of 500 kB 0.48, or 0.64 in 3.1; unsorted 3.1 0.60; `--count-mates-once` 0.75. With neither extension it is 0.79.

Files that nothing was tuned on did a little worse, in single runs with AVX-512 and AVX2. Binned took 0.41 and 0.45 in 3.0, and 0.51 and 0.55 in 3.1; unbinned 0.52 and 0.62, and 0.58 and 0.66.
HiFi with 93 levels of quality in place of 7 took 0.67 and 0.77, and 0.75 and 0.85.

## What each change gains

| AVX-512 | binned 3.0 | binned 3.1 | unbinned 3.0 | unbinned 3.1 |
|---|---|---|---|---|
| rANS in batches, series decoded ahead, and [counting by masks](counting-by-masks.md) | 0.48 | 0.64 | 0.60 | 0.70 |
| also the loop for plain records, and MD5 in lanes | 0.39 | 0.48 | 0.49 | 0.54 |

The first row was read from a file system in memory, which adds some hashing to both programs. Only rANS was timed by itself:

| ns for each quality, best of five | htscodecs 1.6.7 | AVX-512, 2, 4 and 16 slices | AVX2, 16 slices |
|---|---|---|---|
| binned, 3.0 | 5.55 | 2.45, 1.26, 0.92 | 1.63 |
| unbinned, 3.0 | 5.06 | not taken, 3.43, 2.26 | 3.29 |
| binned, 3.1, packed and with runs | 1.51 | 0.49, 0.52, 0.54 | 0.61 |
| unbinned, 3.1, 32 states | 1.82 | 1.10, 1.34, 1.09 | 1.58 |

## rANS

A step of one state is a chain of 30 to 100 cycles, and a block has only 4 or 32 states. So the reader takes up to 16 slices, within half of the mapper's
memory, and up to 64 states advance together. The other series take the same path, and a stream that ends gives its lanes to the next.

With at most four symbols, comparisons in registers find the symbol. That takes about 35 instructions for 16 symbols on two ports, so the roofline is 1.1 cycles a symbol.
We measure about 2.5, on a machine whose other hardware threads were busy. Other streams take one gather from a table of all slots if that fits into the cache, or else two from a table a
sixteenth the size. Those are bound by gathers from the second cache, at an estimated 2.5 to 3 cycles a symbol; we measure about 6. Each process times its gathers once, and leaves such
streams to htscodecs if they are slow. That rule has not been tried on a processor where they are.

The decoder takes a stream only if no input could lead it out of its tables, and drops its result if a state has touched a slot that no symbol owns, or has read past the end. htscodecs then decides.

What failed or was guessed wrong:

- Setting the bits of runs one symbol at a time took 7 ns for each unbinned quality from samtools 1.16, where htscodecs takes 4 to 5.5. Copying 64 symbols at a time, and stopping
  only at runs, takes 2.6.
- One gather in place of two was expected to halve the time for 32 states. It gained little with AVX-512, since the larger table misses the first cache.
- One or two slices of unbinned 3.0 are no faster in vectors, so small splits of those gain only from the records.

## Records

We had planned to count straight from a record's features. But the [fingerprints](same-reads-twice.md) hash every read's packed bases, so those must exist anyway, and comparing them with the
reference takes three instructions for 64 bases. So a read is still handed to the one counter, and the rules of counting are written once. What went is the cost of making it. A series with a block of its own is decoded
512 values at a time. A short read with only substitutions is one copy from the reference, which is kept packed in both parities, and one exclusive-or for each substitution. Any other record takes the general
decoder, from the same columns. Counting from features was not built, so we have not measured what it would gain on long reads.

The MD5 of the reference under each slice is found for a whole batch in the lanes of a vector. A sum that does not match is computed again by the library.

## What is left

For binned 3.1 the profile is flat: counting plain reads 12%, decoding them 9%, the other records 8%, the columns 3%, and rANS about a sixth. The rest is the tally, the encoding, the reduce and the system.
Reads with soft clips could join the plain loop. Unsorted files and slices of several contigs never take it. Arm has no vector decoder of ours.

## htscodecs

`hts-sys` still ships 1.6.0, so 1.6.7 is now kept in `crates/htscodecs/vendor`, unchanged. It asks the processor for its vectors only if two more macros are defined, without which it would quietly use none.
The fuzzer's first crash was an aligned store in its AVX-512 decoder, to a local that GCC had put on the sanitizer's separate stack. It went when that stack was turned off, which `fuzz/run.sh` now does.
Two runs of ten minutes, with 380,000 inputs together, then found no difference between our decoder and the library.

## On a quiet Zen 3

We suspected that its gathers were why unbinned CRAM takes 0.75 to 0.78 of the old CPU there, or that the rule for slow gathers had turned the vectors off. Neither was so. A thousand lanes
took 490 ns by gathers and 660 ns by loads, far from the rule's factor of two. These are CPU seconds of a whole job on 100 MB of BAM's reads, over three alternating runs:

| | gathers | eight loads and blends (ba7dd9bb) | htscodecs for streams that need a table |
|---|---|---|---|
| binned 3.0 | 0.61 to 0.62 | 0.69 to 0.70 | 0.72 to 0.73 |
| unbinned 3.0 | 0.51 to 0.52 | 0.54 to 0.56 | 0.56 to 0.66 |
| unbinned 3.1 | 0.47 to 0.48 | 0.51 to 0.53 | 0.46 to 0.47 |

So the gathers stay, and gain nothing there on streams of 32 states. The functions that decode entropy take about 57% of unbinned 3.0, and inflating takes 55% of binned BAM. Making and counting plain reads takes 9% of
that CRAM, and 20% of binned 3.1 on the Intel machine. That is the most that counting straight from features could gain, at the price of writing the rules of counting twice. We left it unbuilt.
