# Mates that did not overlap lost bases

**How it showed.** With `--count-mates-once`, a pair of 50 and 150 bases in a fragment of 220 was cut at the middle, and an
SNV in every fragment had no row.

**Cause.** A read gave its mate half of the fragment without asking whether the mate reached there.

**Fix.** A read with an `MC` tag gives up only positions before its mate's end. So the earlier mate also counts again beyond
a later one that it contains. Each read still decides alone, and CRAM uses only the tag, so the format and the splits change
nothing.

**Test.** `a_mate_gives_up_only_the_positions_that_the_other_spans`, and the plain model, whose pairs now have `MC` on
neither, one or both mates.

**Cost.** Counts with this option change where mates are of unequal length. Without `MC`, or if the mate is filtered out,
bases are still lost: one record does not tell, and only a shuffle of the reads by name could.
