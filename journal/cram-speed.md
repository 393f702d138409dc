# CRAM at the speed of samtools

**The problem.** Archives hold CRAM, and counting version 3.1 cost us up to five times what samtools needs to decode it. The
target is no more CPU than samtools, for binned qualities, 40 levels and nanopore reads. **It is met for short reads, and missed for
nanopore reads by 10 to 31%,** by the machine.

## What is measured

`sluice-lab bench cram` times a whole `sluice run` on one core, and checks each answer. The rival is samtools 1.16.1:

    samtools view -q 255 --input-fmt-option decode_md=0 -T REFERENCE FILE

It decodes every field and then drops the read. It was the cheapest of four commands that we tried on nanopore reads: 2.01 s, against
2.25 for `view -c`, 2.32 with the `MD` tag computed, and 2.52 when writing SAM. A quarter or more of its time is in the kernel.

Our CPU time divided by that of samtools, on a busy 32-core machine, where single figures move by a tenth or more. The first three
rows are single runs on 200 MB of BAM converted to CRAM. The last two are the benchmark: medians of three, on 400 MB.

| | binned 3.0 | 3.1 | 40 levels 3.0 | 3.1 | nanopore 3.0 | 3.1 |
|---|---|---|---|---|---|---|
| `0f80847` | 0.96 | 1.54 | 1.41 | 3.34 | 1.75 | 4.67 |
| htscodecs | 0.73 | 0.65 | 0.78 | 0.64 | 1.62 | 1.85 |
| reads rebuilt in BAM's codes | 0.61 | 0.45 | 0.63 | 0.50 | 1.48 | 1.36 |
| long reads projected | 0.66 | 0.53 | 0.57 | 0.53 | 1.10 | 1.11 |
| the same, again | 0.63 | 0.55 | 0.65 | 0.50 | 1.19 | 1.22 |

## Getting htscodecs

| | |
|---|---|
| the `htscodecs-sys` crate | Version 1.2.1 lacks the rANS with 32 states that CRAM 3.1 allows. |
| the system's library | A clone would need more than `make`, and the program would need the library on every worker. |
| the `hts-sys` crate as it is | It has version 1.6.0, but builds the vector decoders only if the whole program requires AVX2. |
| **its source, built by us** | `crates/htscodecs/build.rs` gives each vector decoder its own flags, and one is chosen at run time. |

The price is that `hts-sys` also builds htslib and zlib-ng, which we do not link, and needs CMake for that.

## The records

With the codecs fixed, nanopore reads were slow for each of their differences from the reference: the contig was looked up by name,
and its bases were turned into letters and then back into codes. Reads are now rebuilt in codes, from the pages of the reference that
the counter holds anyway.

The kernel then took 23% of the time, since each stretch between two indels was an interval with its own bookkeeping. A read with many
operations is now laid out along the reference and counted as one interval with holes (since replaced by [masks](counting-by-masks.md)), and short insertions
need no allocation. Nanopore reads in BAM gain too: 0.90 of the old time, in eight pairs of runs that each shared a core.

What is left is spread thin. The codecs take a quarter, as long as they take in samtools. Rebuilding reads takes a sixth, the kernel
a fifth, and coding and decoding pileups a sixth. samtools does neither of the last two.

## The quality codec

htsjdk 5 writes qualities with fqzcomp by default, in slices of 10,000 reads. Its models take 68 MB, and since we had turned
htscodecs' cache off, the kernel cleared that much for each slice. A split now keeps the memory for its slices, in huge pages.
The codec sets every model before it reads one, so nothing leaks from stream to stream.

| CPU seconds on one core | ours | of that in the kernel | samtools | ratio |
|---|---|---|---|---|
| htsjdk 5, before; one run on a busy machine | 9.9 | 5.3 | 6.5 | 1.5 |
| htsjdk 5, after; medians of four on a quiet machine | 5.13 | 0.04 | 7.03 | 0.73 |
| nanopore 3.0, the same | 4.79 | 0.17 | 3.79 | 1.26 |
| nanopore 3.1, the same | 3.86 | 0.15 | 2.94 | 1.31 |

Clang's build of the same program took 4.18 s for version 3.0, which is 1.10 times samtools. GCC had judged the inner loop of rANS 4x8 unlikely, and left two calls in it.
With those inlined, it decodes a quality in 2.6 ns instead of 3.1 (the best of 40 passes over 5 MB). Raising GCC's limits on inlining had changed nothing.

**Nanopore reads in version 3.1 stay over the target.** In their profile no line of ours takes 2%. The codecs take 25%, as in samtools; rebuilding
reads 12%; the kernel 20%; and building, coding and decoding pileups over 20%. Two larger changes might close the gap, and neither is built. Counting straight from a
record's differences would skip rebuilding the read and comparing it again, but would be a second copy of the counting rules. Decoding two slices'
qualities in one loop would hide the latency of rANS, but needs a decoder of our own.

The newest `hts-sys`, 2.2.1, still has htscodecs 1.6.0, and `htscodecs-sys` is older still. [Sixteen slices at once](cram-in-batches.md) has since replaced it, and the figures above.

## Memory

A slice could not be larger than one thread's share of the memory, or 32 MiB. So an archive of nanopore reads, whose slices have 58 MB,
failed on 32 threads with the default 1 GiB. The limit is now the memory of all threads, and a task that needs more than its share
borrows it and may have to wait (`mapreduce/src/workspace.rs`). That file is now counted with a peak of 178 MB.

It first took 86 CPU seconds where samtools took 3.8, which we had not foreseen. Each of its many small splits scanned byte by byte
to the next container, megabytes away. A split now gives up 4 MiB past its end, and the file takes 12 s. More than half of that
is still scanning.

## C on untrusted input

A panic in the old decoders could be caught. A memory error in C cannot, and it happens in a process that holds a worker's credential
and other analysts' data.

- A block's checksum is tested first, so accidental damage does not reach C.
- The sizes that a stream states are checked in Rust against its block's, and stripes may not nest. htscodecs would allocate whatever a
  stream claims, and recurses once for each level.
- Input and output buffers are padded, and the library is built with stack protection.
- Its cache of tables for each thread is turned off. The cache is not cleared between streams, so what a corrupt stream decodes to could
  depend on an earlier job's data. It would also keep 70 MB a thread after one slice of an archive.
- If a worker does crash, [the third death in one split fails the job](deadly-splits.md) and names the file.

`fuzz/htscodecs.sh` mutates streams of every codec and transform under AddressSanitizer, with each vector decoder. Runs of two million
and one million cases found nothing. The mutations are blind, and few go to the quality codec, which is slow to set up.

This is hardening, not confinement. A separate process without system calls would confine it, at the cost of copying each block there
and back. That is not built.
