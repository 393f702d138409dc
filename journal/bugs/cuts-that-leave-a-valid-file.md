# A cut that leaves a valid file: no fix is possible

**How it showed.** A SAM file that was cut at a line's end, and a plain gzip file that was cut between two members, were counted as whole, with status 0.

**Cause.** Neither format has an end marker, a total length or a count of its records.

**Why no fix is possible.** The first *n* lines of a SAM file are byte for byte what `samtools view -h` writes of a file with just those reads. That
holds for the header alone too, which is what a sample without reads looks like. The first members of a gzip file are byte for byte what `gzip` and `cat` make of
those lanes alone. A user may mean any of these, with the same name and the same options. A reader that refuses the cut file therefore refuses the
sound one, and since every SAM or gzip file is the beginning of a longer one, it would have to refuse them all. The same holds for plain FASTQ that is cut
between records, for FASTA and plain text that are cut anywhere, since neither needs a last newline, and for a text file of an option.

Only something outside the file can tell. Sluice uses what it has: a data set's file is checked against its length and hash in the catalog, and a reference
against the lengths in the reads' headers. A file that was cut before Sluice first saw it has no such record.

**Test.** `a_file_cut_anywhere_is_truncated` covers the cuts that can be told. We also cut small files at every byte: SAM, BAM and CRAM for `variants`; FASTQ as text,
gzip and `bgzip` for `kmers`; a reference as text and `bgzip`; and regions as gzip and `bgzip`. Every cut was refused but those that leave a valid file: SAM at a line's
end, FASTQ between records, gzip between members, and a reference that lost only its last newline. `wordcount` takes any bytes, by its definition.
`known-issues/sam-cut-at-the-end-of-a-line` and `known-issues/gzip-cut-between-members` are expected to fail.

**Left.** The bug. BAM, CRAM and `bgzip` have end markers, and are refused if they are cut, unless the cut is just where two whole files were joined.

An independent check read the argument and found no gap in it.
