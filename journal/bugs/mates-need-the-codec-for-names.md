# Counting mates once refused CRAM 3.1

**How it showed.** After [mates were made to meet by name](mates-that-do-not-overlap-lose-bases.md), an independent check gave `--count-mates-once` a sound
CRAM 3.1 file from samtools. It was refused as corrupt. No release had this fault.

**Cause.** Version 3.1 has a codec for read names, which we had never needed. The tests of mates wrote only version 3.0.

**Fix.** We decode it, in safe Rust (`names.rs` in `sluice-htscodecs`). The C library's decoder would allocate what a stream states, and would pass the streams within it
to its other decoders without our checks.

**Test.** `neither_format_nor_order_nor_splits_change_the_counts` now has 3.1 from samtools and from htsjdk. `mutants_are_refused_or_decoded_and_do_not_affect_later_streams`
decodes names of five styles from the library's encoder, and their mutants.

An independent check had samtools write 477 files in version 3.1, with names of sixteen styles and five settings of its encoder. All gave the rows of their SAM.

**Cost.** With this option, a mapper reserves 28 bytes for each byte of a slice's names.
