# Some options came to nothing without a word

**How it showed.** With `--sexes` and no `--ploidy`, or a table that spelled the sexes `male` and `female`, a man was diploid on X. With `--ploidy X` and no `--sexes` he was
too. A `--sites` file of bare positions, or an empty BED file, gave an empty output. `--exclude-flags 0400` was 400, where samtools reads 256. `fetch --regions chrX`
took a file of that name for the contig.

**Cause.** Each of these is valid by itself, and nothing asked whether it had any effect, or a second reading.

**Fix.** The last two are refused. The others get a warning, since they may be meant: a cohort may be all female, a pipeline may always pass its sexes, and one
shard of a list may be empty.

**Test.** `options_that_come_to_nothing_get_a_warning_also_when_the_output_is_printed`, `flags_that_samtools_would_read_as_octal_are_refused` and
`a_piece_is_what_bcftools_cuts_from_the_whole_and_little_else_moves`.

**Cost.** `fetch` asks a holder once more for a BED file that is named without a folder.
