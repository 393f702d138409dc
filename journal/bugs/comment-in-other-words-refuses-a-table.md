# A comment in other words made a sound table fail

**Found by** an independent review of the reader of tables.

**How it showed.** A BED file under `#chr start end_pos` was refused, and so was a pedigree under `#FAM_ID SAMPLE_ID PAT_ID MAT_ID SEX`.

**Cause.** Since [titles may follow a `#`](titles-after-a-hash-are-ignored.md), two known words made a line of titles, which then lacked a column.

**Fix.** A comment that names all columns in their plain order, some in longer words, stays a comment. `MAT_ID` marks a pedigree.

**Test.** `a_comment_may_name_the_usual_columns_in_its_own_words`.

**Cost.** None is known.
