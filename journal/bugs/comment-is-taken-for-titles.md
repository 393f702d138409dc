# A comment was taken for a table's titles

**Found by** an independent review, and then by a comparison with the last release on about a thousand tables with comments.

**How it showed.** `#sample and sex` above `ann M` failed the job, as did `#chrom start (0-based) end` above BED with spaces. The last release skipped both.

**Cause.** Each word of a comment with spaces was taken for a column, which moved the later ones.

**Fix.** A remark in brackets belongs to the word before it, and `and` is no column. A comment is skipped if none of the first rows fits it, and each can only be a plain one, such as a sample with `M` or `F`.
A table of groups has no such rows, since any word may be a group.

**Test.** `a_comment_that_speaks_of_the_columns_changes_nothing`.

**Cost.** None. A comment that fits the rows and gives them another meaning, such as `#chr from to`, is still refused.
