# A sparse CRAM was decoded with the wrong reference

**How it showed.** A file that was compressed against one reference, under a header with the `M5` of another, lost all of its
homozygous SNVs with exit 0.

**Cause.** To save time, a sparse slice's MD5 was skipped if the header's `M5` matched.

**Fix.** A slice that has an MD5 is always checked, also against a reference that it embeds.

**Test.** `a_sparse_slice_is_checked_whatever_the_header_says`.

**Attacked.** An independent check gave a sparse file the other reference's dictionary with `samtools reheader`. As CRAM 3.0 and 3.1 it was refused,
also under `--regions`. With an embedded reference it gave the rows of the SAM file.

**Cost.** Every sparse file now has all bases under its slices hashed. That was measured earlier at about 5 s of one core for
a human genome, and was not measured again.
