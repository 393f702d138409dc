# Comments were taken for titles

**Found by** an independent test of what an analyst meets.

**How it showed.** A BED file under `#chrom chromStart chromEnd name start end` was read from its last two columns. A table under `#sex of each sample` was refused.

**Cause.** The fix for titles after a `#` took any comment with two known words, and preferred `start` to `chromStart`.

**Fix.** Words with spaces between them are titles only if there are as many as cells. A table of places that begins in the plain order is read so.

**Test.** `a_comment_above_a_plain_table_changes_nothing`.

**A review of the fix** found that real titles were dropped if the first row was short. They also count if they begin with the first column's title.
