# A row was taken for a comment

**Found by** an independent review of the reader of tables.

**How it showed.** Under `gene,chrom,start,end`, a region whose gene was `#N/A` was left out. In a sheet whose first column had tubes, the line of `#3` was left out, and two people became one sample.

**Cause.** The fix for [rows that are commented out](commented-out-row-is-applied.md) took every first cell with a `#` for a comment.

**Fix.** Such a line is refused if it begins with a formula's error, or with a number that is not its contig or sample.

**Test.** `a_line_that_is_not_applied_is_refused_by_its_number`.

**Cost.** To comment out a row that begins with a number there, one needs a space after the `#`. Any other first cell with a `#`, such as `#A1`, is still a comment.
