# Titles after a `#` were ignored

**Found by** an independent test of tables as people save them.

**How it showed.** Under `#family sample sex age affected`, the fifth column was taken for a pedigree's sex.

**Cause.** A line was tried as titles only if it was neither a row nor a comment.

**Fix.** The last comment above the rows that names two columns has the titles, if no other line does. One that names a single column must agree with the order by position. A later line of titles in another order is refused, and so is a PED line that has a sex in place of one parent.

**Test.** `every_table_is_read_alike_in_every_form`.

**Cost.** None is known.
