# `kmers` counted the reference with the reads

**Found by** an independent test of what counts as input.

**How it showed.** A folder of FASTQ also held the genome. Every k-mer's count was one too high, with status 0.

**Cause.** A folder gives its FASTA and its FASTQ alike.

**Fix.** Each file's first split says which of the two it is, and a job that has both fails. That goes by content, so it holds for folders, prefixes on S3 and data sets. A user who names each file has chosen
already, and any other gives `--allow-mixed`.

**Test.** `a_reference_counts_with_the_reads_only_if_the_user_says_so`.

**Cost.** The refusal comes when the input is mapped. A reference among reads that are FASTA too cannot be told from them.
