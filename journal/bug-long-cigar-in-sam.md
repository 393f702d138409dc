# A CIGAR in the CG tag counted only in BAM

**How it showed.** An ultra-long read in SAM, as `minimap2 -a -L` writes it, was reported as counted and added nothing. So
was one in CRAM.

**Cause.** Only the BAM reader knew the tag.

**Fix.** All three readers use `Read::take_long_cigar`.

**Test.** `a_cigar_in_the_cg_tag_counts_in_every_format`.

**Cost.** None.
