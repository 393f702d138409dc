# CRAM under a false `M5`: no fix is possible

**How it showed.** Reads were compressed against reference B, under a header with the `M5` of A, in slices of several contigs. Counted with A,
they gave no rows where B differs from A, with status 0.

**Cause.** A record stores only how it differs from the reference. A slice of one contig has the MD5 of its bases, which
[is always checked](sparse-cram-other-reference.md). A slice of several has none, by the format's definition.

**Why no fix is possible.** Take reads that agree with B and write them against B, under A's header. Then take reads at the same places that agree
with A, and write them against A under the same header. We did both with samtools 1.16, and the two files are equal byte for byte. The second is sound,
and its right answer with A has no rows. A reader is given the same file and the same reference in both cases, so it must answer or refuse both.

Refusing both would refuse ordinary files: samtools makes such slices by itself for unsorted reads and for small contigs, of which a human
assembly has thousands. Nor can a reader demand that a slice of one contig vouch for each such contig, since the small ones never have any.

**Test.** `known-issues/cram-slice-of-several-contigs-under-a-false-m5` is expected to fail.

**Left.** The bug, if the two references differ only where no slice of one contig lies. Write CRAM with `embed_ref=1` or `multi_seq_per_slice=0` to rule it out.

An independent check agrees. `known-issues/sound-cram-without-m5-is-refused` makes two such equal files, under a header without `M5`.
