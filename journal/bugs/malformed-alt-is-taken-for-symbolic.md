# A malformed `ALT` was taken for a symbolic one

**Found by** an independent test of tables as people save them.

**How it showed.** Sites with `"G,T"`, a space after the base, `G/T` or `-` got no row and no warning.

**Cause.** Any sign but a letter made an allele symbolic.

**Fix.** Spaces and quotation marks around a cell are dropped. Only `*`, `<NAME>` and breakends are symbolic, and anything else is unusable. Lists that the cache has are packed again.

**Test.** `a_line_that_is_not_applied_is_refused_by_its_number` and `what_other_programs_write_around_their_rows_changes_nothing`.

**Cost.** A long list is packed once more.
