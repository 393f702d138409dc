# CRAM's mate flags were not derived

**How it showed.** `--exclude-flags MREVERSE` counted reads whose writer had left that flag to be taken from the mate.

**Cause.** Flags were taken as stored.

**Fix.** The pass that finds the mates also derives `PAIRED`, `MUNMAP` and `MREVERSE`, and runs whenever one of them is
excluded.

**Test.** `flags_that_cram_leaves_to_the_mate_are_derived`.

**Attacked.** An independent check took `MUNMAP` out of the stored flags of reads with unmapped mates, and excluded that flag. It also excluded
`MUNMAP`, `MREVERSE`, `0x28` and `PAIRED` in turn from a file that lacked `MREVERSE`. With and without `--count-mates-once`, each gave the rows of
samtools' decoding.

**Cost.** With those flags excluded, each slice is decoded twice.
