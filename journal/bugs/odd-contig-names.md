# Contigs with odd names lost their rows

**How it showed.** Rows on a contig named `#1` were missing from Parquet. A comma in a name gave a header that bcftools could
not parse.

**Cause.** Any name of the FASTA file was written, and a line that began with `#` was read back as part of the header.

**Fix.** A reference is refused if a name has `,`, `<`, `>` or a control character, or begins with `#`, `"` or `[`. Those are
the ones that broke bcftools when tried. When an older output is read back, only `##` and `#CHROM` begin a line of the
header.

**Test.** `a_contig_that_a_vcf_cannot_name_is_refused`.

**Attacked.** An independent check put each of the 32 punctuation marks of ASCII, and `é`, at the start and in the middle of a contig's name. Nine
names were refused. For the other 57, bcftools read the row and the index under the right name.
A second check wrote Parquet for those 57 and for seven more, such as `CHROM`, `01`, `null` and one of 300 letters, and read it with pyarrow. Each had its row under the right
name: alone on one machine, all together on a cluster, and fetched one by one with `--regions`.

**Cost.** The reference is refused even if no read lies on that contig, since the header names them all.
