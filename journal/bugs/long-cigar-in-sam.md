# A CIGAR in the CG tag counted only in BAM

**How it showed.** An ultra-long read in SAM, as `minimap2 -a -L` writes it, was reported as counted and added nothing. So
was one in CRAM.

**Cause.** Only the BAM reader knew the tag.

**Fix.** All three readers use `Read::take_long_cigar`.

**Test.** `a_cigar_in_the_cg_tag_counts_in_every_format`.

**Attacked.** An independent check put the tag among others, one of them text that looks like it, gave it as signed numbers, and put a false one
beside a real CIGAR. As SAM, BAM and CRAM, also with `--regions` and with `--exclude-spliced`, each gave the rows of the same reads with a plain
CIGAR.

**Cost.** None.
