# A BED file was read by its annotation columns

**Found by** an independent test of users' tables.

**How it showed.** BED under `#chr target_start target_end gene start end` was read by its fifth and sixth columns, with status 0. The last release read it rightly.

**Cause.** A comment that names the first three columns in its own words was skipped only if no later column had an exact title.

**Fix.** It is skipped whatever follows those three. `#chrom beg end` is still refused, since that word is bcftools' for a position that counts from 1.

**Test.** `remarks_and_empty_notes_move_no_column`.
