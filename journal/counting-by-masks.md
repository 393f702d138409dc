# Counting by masks

**Problem.** On a realistic BAM, the work between the inflater and the coded pileup took as long as inflating did: about 320 ns for a read of
150 bases. Each hole was an entry in a log, each record passed a dozen calls, and a long read was first copied along the reference.

All figures are from a busy Emerald Rapids guest, whose speed moved by half between runs. So old and new ran at once on one core, and a ratio is of
the medians of at least three whole jobs, against `43c42085`. Only the map's crates were compiled as shipped. The short reads are a million, at 30×, with
four read groups and binned qualities.

**The roofline.** A short read needs about 35 instructions for its fixed fields, 55 for six tags, 25 for its read group, 85 for its fingerprint and 170
to be compared and logged. At four instructions a cycle that is 35 ns. Tallying, coding and flushing its share of a window need about as much again.

## The design

- **Holes are logged as masks** of 64 positions, and added to byte counters with one masked addition each (`count/tally.rs`). Counters for each
  builder would save the log, but take 6 KB for every sample and window, however few its reads, so they were not built.
- **One walk serves every CIGAR** (`count/kernel.rs`). A short deletion becomes holes within the read's interval, and a short indel is a number
  that a radix sort orders. No branch asks whether it is an insertion, or whether it counts. The copy along the reference is gone.
- **A reader may give one bit for each quality.** CRAM and the backlog of unsorted reads then use the same walk as BAM.
- **The kernel is written once,** over four operations on 64 lanes (`count/lanes/`), and compiled for SSE2, AVX2 and AVX-512. All give the same bytes.
- **Runs of plain reads skip what they share** (`count/plain.rs`). The loop calls the same parser, fingerprint and kernel as the general path.
- **Rice codes are laid out with a byte for each bit,** and packed afterwards, so that no code waits for the one before.

The pileup's format is unchanged. Its size is the same for short reads, and 4% smaller for long ones.

## What each step gained

The whole job's CPU time with AVX-512, while libdeflate still inflated every block. That is nearly half of the old time. Each row includes those above it.

| | short reads | unsorted | HiFi | nanopore |
|---|---|---|---|---|
| masks, one walk, the new tally and encoder | 0.91 | 0.93 | 0.81 | 0.77 |
| a block's records in one loop, no calls for texts and groups, and a tighter loop for the holes' code | 0.84 | 0.88 | 0.81 | 0.76 |
| runs of plain reads, a leaner walk of the tags, and a backlog three times as large | 0.92 of the row above | 0.96 of it | | |
| a short read's masks at once, with one branch for its mismatches | 0.99 of the row above | 0.98 of it | | |

With the inflater of many blocks, as it first landed:

| | AVX-512 | AVX2 | target |
|---|---|---|---|
| binned qualities | 0.49, 0.50 | 0.65 | 0.5 and 0.62 |
| unbinned; 250 bases; heavy tags; no `RG` | 0.53; 0.53; 0.50; 0.51 | 0.70; 0.68; 0.73; 0.68 | the same |
| with `--regions` | 0.47 | 0.62 | a gain |
| unsorted | 0.59 | 0.79 | a gain |
| HiFi; nanopore | 0.63; 0.70 | 0.85; 0.83 | 0.7 |
| files that were not tuned on: binned; unbinned; HiFi; nanopore | 0.52; 0.50; 0.71; 0.75 | 0.64; 0.69; 0.89; 0.87 | as above |
| amplicons; 200 tiny files; 200 samples in a file; `--count-mates-once` | 0.48; 0.55; 0.72; 0.83 | 0.61; 0.69; 0.83; 0.89 | no slower |
| SAM, in a build whose `memchr` lost about a tenth of the job by not being inlined | 1.00 | 1.04 | no slower |

Before that inflater the two widths differed by at most 0.02, so the gap between the columns is the inflater's.

## Wrong guesses, and what is left

- **That inlining the general path would make a loop for plain reads needless.** It left about 800 instructions a read before the kernel, many of them
  spills. Hashbrown's probe for the read group took a sixth of that time, so `input/group_index.rs` has a sparse table of its own.
- **That fusing everything into one loop would reach the roofline.** The loop takes about twice the 35 ns. It runs out of registers, each text tag waits
  for the end of the one before, and duplicates, clips and mismatches cannot be predicted. Taking a few dozen reads through one stage at a time was not tried.
- Testing four qualities one by one for a low end took more instructions than one comparison of 64, and was taken back.
- The property test that compares the paths found that they trimmed a read of only low bases differently. The counts were equal, but the bytes were not.
- Prefetching a long read's qualities gained nothing, though the profile shows their loads as slow.
- Long reads with AVX2 spend half of the old time in libdeflate alone. Of the rest, the walk is the largest part, followed by the tally, the encoder and the reduce's two readings of the indels.
