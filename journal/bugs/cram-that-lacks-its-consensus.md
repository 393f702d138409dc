# CRAM that was written with `embed_ref=2` gave wrong rows

**Found by** an independent test of CRAM's options. With `multi_seq_per_slice=1` a homozygous SNV was lost, with status 0. With several slices in a container, files that samtools reads were refused as corrupt.

**Cause.** Both are faults of the writer, samtools 1.16. It stores the reads as differences from their consensus. With `multi_seq_per_slice=1` it does not store that consensus, so a reader takes the reference for it.
With several slices it stores other memory in its place, in all but the last.

The second kind was reported as sound, and is not. Of 96 files of scattered reads that were written so, samtools failed on 55 and read 17 back with other bases. Sluice had refused none of the other 24. It had counted two
of the 17 wrongly.

**Fix.** The job fails and names the options. It does so if a slice needs a consensus and has none, or if what a slice before the last embeds is unlike the reference (`pileups/src/input/cram/embedded.rs`).
All of the 72 are now refused, and the 24 counted.

**Test.** `cram_that_lacks_its_consensus_is_refused_and_other_embedded_references_are_read`.

**Cost.** A slice that begins where its container's last one does has got that one's consensus. Nothing tells whether its own was the same, so such a file of amplicons is refused even if it was.
