# The check of sexes took PLINK's codes for ploidies

**Found by** an independent test of tables as people save them.

**How it showed.** With a `.psam` file, `fetch --sample-stats --sexes` checked nobody, and passed two swapped people.

**Cause.** Its titles were dropped as a comment, and the guard against such digits worked only beside a table of ploidy.

**Fix.** Under a pedigree's titles, 1 and 2 are sexes. Bare digits are refused, as by a job.

**Test.** `a_table_of_groups_or_sexes_is_applied_as_it_was_meant_or_refused`.

**Cost.** None is known.
