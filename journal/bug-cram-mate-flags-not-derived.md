# CRAM's mate flags were not derived

**How it showed.** `--exclude-flags MREVERSE` counted reads whose writer had left that flag to be taken from the mate.

**Cause.** Flags were taken as stored.

**Fix.** The pass that finds the mates also derives `PAIRED`, `MUNMAP` and `MREVERSE`, and runs whenever one of them is
excluded.

**Test.** `flags_that_cram_leaves_to_the_mate_are_derived`.

**Cost.** With those flags excluded, each slice is decoded twice.
