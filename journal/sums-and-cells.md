# A cohort's sums are stored, and its cells are not

A night on the [cohort store](cohort-store.md) must give every row's exact `INFO` without reading the old samples, and every cell
must still be there when somebody asks. This page records how, and the design that lost.

All figures are CPU time on one thread of a very busy machine, from single runs of `crates/variants/examples/time_store.rs`. The
samples are made up, at 30× on 36,864 bases, which are 12 windows. Mapping and appending one took 4.5 to 6.5 ms in these runs,
so go by the ratios. The store was in memory, so no checksum, disk or network is counted.

## What a summary keeps

For each position it has the depth, the reference's reads on each strand, and the samples with any depth. For each allele that any
read has shown it has the reads on each strand, the sum behind `QS`, and the samples that earn it a row. Each term is an integer
from one sample's total, so subtracting her leaves the same bytes as never adding her. A test asserts that after random nights.

The columns are in a Golomb code, and not compressed by a library, so equal sums are equal bytes in every build. The summaries of
1,100, 2,100 and 9,000 samples took 7.0, 8.2 and 11.1 bytes a position, and the last 16.6 with genotypes. That is the size of 13 to
30 samples' pileups. It is also a night's fixed cost, since each window that a new sample touches is decoded and coded again: a
night of one sample on 2,000 took 29 ms, as long as mapping six.

The rows of `new-samples.vcf.gz` are found by the same code, in a second pass that decodes only the alleles of each pileup.

Two things are left out. `--count-mates-once` adds bases from the reads themselves just before the reduce, for which an export would
need the reference, so it does not use a store. `--only-sites` lets the map skip reads, as `--regions` does, so it cannot share the
store of the whole genome.

## The rival: a stored table, to which each night appends tiles

The spike is the commit "Spike a stored table to which each night appends tiles" (79619a80). A night adds the new samples' columns,
and the old samples' cells in the new rows, both in the form of ordinary parts. Its VCF had the same length and CRC. Here 8,000
samples grew to 9,000 in 20 nights of 50, and to 22 million cells.

| | cells from pileups | stored tiles |
|---|---|---|
| a night, besides 282 ms of mapping (mean) | **65 ms** | 65 + 662 ms |
| the whole VCF | 5.3 s | **3.7 s** |
| all samples' counts in 21 bases | 95 ms | **30 ms** |
| the same in 1,000 bases | 149 ms | **51 ms** |
| all counts of one sample | **74 ms** | 651 ms |
| one copy on disk | **184 MB** | 184 + 22 MB |

The tiles replace nothing. They need the sums to find the new rows, and the pileups to fill them. Fifty samples bring a new row to
nearly every window, so such a night reads nearly every old pileup. With 100 new samples, the tiles took 0.15, 0.33 and 1.3 s on
1,000, 2,000 and 8,900 old ones. **A night that grows with the cohort is what the store is meant to end, so the tiles lost.** They
also decay: after one night they took 18.5 MB and answered for 21 bases in 10 ms, and after twenty 21.9 MB and 30 ms. The spike has
no top-up and no withdrawal, which would each rewrite tiles. Their gain is a factor of three for a region. If that is ever needed,
a cache of the windows that are asked for can have it.

## The roofline

A pileup of one window has 1.7 kB, and lists about 3,300 places at which a read begins or a base does not count. Each must be
decoded and added to two sums, and each of 3,072 positions must be tested for depth. At about 3 cycles for a place and 1 for a
position, I estimate 13,000 cycles, or 0.06 ms for a sample. We measured 0.3 ms, on a machine that slowed the map about twice.
That is a fifteenth of mapping and appending her.

A cell costs one such decoding for all rows of its window, which are about 200 at 9,000 samples, and then its text and its
compression. The stored table shows what is left without the pileups: 150 to 170 ns a cell, against our 220 to 250. The
compressor is the largest part of both. An earlier release's later night took about 350 ns a cell, on a whole cluster and on
another day; the two were not run side by side.

| change | the sums of 1,000 samples | the VCF of 1,100 |
|---|---|---|
| as first written | 0.51 s | 0.37 s |
| a table decodes a long column a byte at a time, and only `NS` is summed by position | 0.35 s | 0.39 s |
| its low bits are added eight at a time | 0.31 s | 0.38 s |

I expected these to speed up the VCF too, and here they did not. Looking up the holes at 80 rows of a window was already as cheap
as decoding all of them. At 200 rows it went from 5.6 to 4.8 s, under unequal load. The last change at first gained next to
nothing, because the compiler turned one multiplication of eight lanes back into eight shifts.

An export holds 16 million cells at a time, at 4 bytes each. A window with more is read once for each such band: about five
times for 800 rows of 100,000 samples. No cohort of that size was run.

## What the plain model found

Its nights on a store showed that no delivery was ever recorded, so that every night called every sample new, and that an
ordinary output with `--min-cohort-alt-reads` could not be the job since which changes are told. It found no wrong count.
Afterwards 194 new cases, with 1,682 nights on a store, found nothing.
