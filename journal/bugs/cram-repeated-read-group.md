# A repeated read group gave reads to another sample

**How it showed.** With the groups lane1, lane1, lane2 and lane3 in a CRAM from samtools, the father's reads counted as the
mother's. In any format, one ID with two samples went to the last.

**Cause.** A record stores its group's number. samtools numbers the groups without repeats and htsjdk with them, and the file
does not say which wrote it.

**Fix.** A CRAM is refused unless both numberings lead to the same samples. One ID with two samples is refused in every
format, unless a sheet or `--pooled` settles it.

**Test.** `a_repeated_read_group_never_gives_reads_to_another_sample`.

**Attacked.** An independent check had samtools write all 36 headers of four `@RG` lines with three IDs, two of which shared a sample. Each was
counted with and without a sheet that gave the three groups three samples. Of the 72 runs, 40 gave the table of the SAM file and 32 were refused. None
gave reads to another sample.

**Cost.** Such a file from htsjdk, which was read rightly, is refused too.

**Left.** The refusal. With the groups x, x and y, the number 1 is y from samtools and x from htsjdk. Only a guess at the writer, from the codecs that it happened to choose,
could settle that, and a wrong guess gives reads to another person. `known-issues/sound-cram-with-a-repeated-read-group-is-refused` is expected to fail.
Even the right guess would not do. That script has samtools write one file with a read of each parent, and one with two groups of the mother, which `reheader` then gives one ID. They are equal byte for byte.
