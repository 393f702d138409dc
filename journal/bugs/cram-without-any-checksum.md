# A CRAM slice without any checksum took any reference

**How it showed.** A slice of several contigs, under a header without `M5`, was decoded with whatever reference had the same
lengths.

**Cause.** Such a slice has no MD5, and a missing checksum was taken for a matching one.

**Fix.** Each base that a read takes from the reference must be under its slice's MD5 or its contig's `M5`, or the file is
refused. The wrong reference cannot be detected, and a warning would leave the wrong answer with exit 0.

**Test.** `a_slice_that_needs_the_reference_and_has_no_checksum_of_it_is_refused`. The tests of htsjdk now give their headers
`M5`, and the test of a bare sparse file writes one contig in each slice.

**Attacked.** An independent check left `M5` on 19 of a slice's 20 contigs, and changed only that of the one on which the two references differed. It
was removed, set to `*`, and set to zeros. Each file was refused with that contig's name, also under `--regions`.

**Cost.** Sound files are refused too if their header has no `M5`, as htsjdk allows, until `samtools reheader` adds them. A
slice of several contigs under a false `M5` still passes: [the file holds nothing else to check](cram-under-a-false-m5.md).

**Left.** That refusal cannot be lifted. Reads that agree with one reference and reads that agree with another of the same lengths give the same records, so a reader that
answers the sound file also answers the other wrongly. `known-issues/sound-cram-without-m5-is-refused` shows that the two files are equal byte for byte, and is expected to fail.
