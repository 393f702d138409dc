# Real genomes

**The problem.** At 9f91f8c7 a 30× genome cost about 330 CPU seconds from CRAM to delivered changes, or 500 with eight levels of
quality, and the map was 82% of that. A review with input of real size found this. Our benchmarks had not, since their files and
genomes are small. `sluice-lab bench genomes` now has that shape.

The targets were for the CPU of a whole job on one core with AVX2, over that of 9f91f8c7.

[A faster map](a-faster-map.md) has the later figures. At first **none of them was met, and a large file gained least.** These are medians of three alternating runs on a quiet AMD EPYC of family 25, with both
programs built as they ship, four jobs at once, and files that nothing was tuned on. Every VCF was the old one's. The new program, fabd7ddd, also searches
each read for [anchors](same-reads-twice.md), which the old one did not.

| CPU seconds | 9f91f8c7 | fabd7ddd | Ratio | Target |
|---|---|---|---|---|
| Chromosome 19 at 30×, CRAM 3.0, four levels | 6.13 (5.72 to 6.46) | 3.60 (3.55 to 4.14) | 0.59 | 0.55 |
| The same in 3.1 | 6.71 (6.37 to 10.09) | 4.39 (4.30 to 4.47) | 0.65 | 0.55 |
| Chromosomes 18 to 22 in one file, 3.0, four levels | 21.2 (21.0 to 23.6) | 17.0 (16.9 to 18.1) | **0.80** | 0.55 |
| Chromosome 19, 3.0, eight levels | 8.91 (8.69 to 9.67) | 4.24 (4.13 to 4.65) | 0.48 | 0.42 |
| Chromosome 19 in BAM | 4.67 (4.59 to 6.15) | 4.82 (4.82 to 4.95) | **1.03** | 0.7 |
| An exome | 18.0 (17.8 to 19.6) | 14.0 (13.8 to 14.6) | 0.78 | 0.6 |

| Four small files; the target was 0.9 | CRAM 3.0 | CRAM 3.1 | BAM |
|---|---|---|---|
| binned | 0.47 | 0.75 | 1.06 |
| unbinned | 0.62 | 0.74 | 0.96 |
| NovaSeq | 0.55 | 0.84 | 1.01 |
| HiFi | 0.42 | 0.54 | 0.78 |
| nanopore | 0.91 | 0.84 | 0.97 |
| unsorted | 0.77 | 0.90 | 1.09 |

On the five chromosomes, sixteen threads were 11.8 times as fast as one, in 257 MB together.

Much of the gain on one chromosome is the second decoding, which a whole genome hardly pays. So 0.80 is the figure to expect for a genome with four
levels. The work was tuned on one chromosome and on an Intel processor, which hid that. It has not been profiled on AMD.

All figures below are from an Emerald Rapids guest whose load was 75 to 300 on 32 threads, so every core was shared and single runs move
by a tenth. The reads are simulated: chromosome 20 at 30× (12.8 million reads) and an exome, on a reference of 3.2 Gb.

## Two things that had to stay

**The pileups' bytes.** A spike wrote its bit planes with `pext`, in a new code that was 16% larger. But the existing code of the holes is
unary, and a table writes that straight from dense counters, eight cells at a time (`pileup/dense.rs`). So nothing stored has changed, the store
has not grown, and `PILEUPS_REVISION` is still 1. It can never be raised, since it names the store: another encoding would have to be read
beside this one. The table was chosen over `pext` without a race, because `pext` is microcoded on Zen 1 and 2.

**The fingerprints.** A copy of a file that version 7 stored must still be refused, so each read still gets two XXH3 hashes of its packed bases.
A CRAM read without features is hashed in a packed copy of the reference, and only the others are put together.

## What each change gained

These are samples of CPU time, of 2 ms each, in single runs on chromosome 20.

| Change | Part that it bears on | Before | After |
|---|---|---|---|
| Qualities in words of 16 bits | rANS of four levels | 1,284 | 700 to 790 |
| The same, with eight keys in place of gathers | rANS of eight levels | 1,905 | 1,110 to 1,240 |
| Checkpoints | second decoding of qualities, 3.0 | 1,295 | about 40 |
| Keeping the symbols that rANS gave | the same, 3.1 | 1,338 | under 100 |
| Substitutions in place of comparing, in one loop (taken out) | records, fingerprints and logs | 1,168 | 1,018 |
| Runs, with a loop for each step | the same | 1,018 | about 790 |
| Bit planes, and dense holes | tally and code | about 360 | about 230 |
| MD5 written out | MD5 of an exome's reference | 1,276 | 885 |

The rows are parts of one profile, and their symbols were told apart by their sizes and by instruction counts. The search for a split's first container
was not timed: it now parses under 1,000 places in a megabyte, where it parsed most. Three later changes were timed only together with others: searching
for [anchors](same-reads-twice.md) by masks, sampling a large file by the bits that its first container takes for a base, and unpacking the reference in vectors.

**rANS in words.** A state has 31 bits, so lanes had 32. The state is two words, though, and sixteen times a frequency is one. The step
then needs three multiplications of 16 bits, and the search for the symbol takes sixteen lanes at once. Two streams share the sixteen bytes of a
shuffle, which holds one key for four contexts of each. With eight symbols a key takes two shuffles. A state needs a second byte only
after a symbol of under 16 slots, so that is a branch. The same code serves AVX-512, and other processors use htscodecs as before.

## What remains

Instructions for each read of 150 bases, from Callgrind on the first 6 MB of CRAM 3.0 with four levels, before anchors were added to the
sample of reads. The floors are counted on paper. The whole map took about 2.8 to 3.3 ns a base there, or 6 to 7 cycles of a shared core at its
nominal 2.1 GHz. The floor that the review gave for a core that is not shared is 1.8.

| | Now | Floor | What is in the way |
|---|---|---|---|
| rANS of all series, and MD5 | 1,110 | 700 | A step of 16 states has 57 vector operations, and AVX2 has too few registers for four vectors. |
| Fingerprints and the sample of reads | 300 | 160 | The two hashes alone are 146. |
| Decoding columns and records | 330 | 80 | It checks each record by itself, where vectors could check a column. |
| Logging | 240 | 70 | Bounds, and the test for low ends |
| Tally and code | 320 | 100 | Starts and SNVs are still listed. |
| Reads with indels, on the general path | over 55 | | |

## What failed, and wrong guesses

- **One loop for everything** is in "Count plain CRAM records in one loop, and add holes in bit planes". I had counted 280 instructions a read
  on paper, and it took 1,050: the compiler kept nearly everything on the stack, and a `Read` whose address a cold path takes is written out for
  every read. Three loops over a run of up to 64 reads take 820, and BAM shares the last two.
- **Checkpoints made small files slower.** The sample of reads wants much of every slice there, and a symbol costs 80 instructions by itself against
  13 in htscodecs. A HiFi file of 7 MB took 6.2 billion instructions in the map, where the whole job had taken 5.3. Such a file now keeps its symbols.
- **The second decoding is not under 2%.** It is about 3% in 3.0 and 10% in 3.1 at 230 MB, and falls with the file's size. Nearly all that is left is
  names. A sample has 128 reads by rank, so at least a tenth of such a file's 1,280 slices must give their names, and neither gzip nor the codec of 3.1
  can begin in the middle. Rendering only the one name would about halve 3.1's share.
- **CRAM 3.1** packs four qualities into a symbol, so its alphabet needs gathers, and its rANS gained nothing. It is 29% of that map.
- **BAM** spends 46% in inflating, which was not touched, and is no faster than before. It took about 0.8 by its samples until the search for anchors came, which was not timed by itself.
- Fewer streams at once, to spare registers, and two vectors of MD5 were not tried to the end.
- Every counted read is searched for anchors. One that is a piece of the reference could take the answer from one search of its slice.
