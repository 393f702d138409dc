# Packed files were passed over, or read as text

**How it showed.** An independent test of input put `B.fastq.tar.gz` beside FASTQ, which `kmers` left out, and gave `wordcount` a `.deflate` file, whose bytes it counted.

**Cause.** Folders knew packing by eight endings, and text jobs by ten beginnings. What neither list had was taken for another kind of file, or for text.

**Fix.** Both now use `mapreduce/src/packing.rs`, which goes by the first bytes, and by the name if those are no text. A packed file in a folder is refused unless its name says that it holds something else.

**Test.** `packed_files_are_neither_passed_over_nor_read_as_text`.

**Cost.** An archive such as `logs.tar.gz` beside reads is refused too.

**Left.** A format with no fixed beginning, such as Brotli, is not known under a name that hides it. Text jobs take any bytes.
