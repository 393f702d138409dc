# Filters went by one spelling of an indel

**Found by** an independent test of the questions.

**How it showed.** `--min-fraction` dropped a carrier whose reads showed a deletion further right in its repeat, and `--background` had no read of hers. Such a parent made an indel look new, and `--max-ac` let it look rare.

**Cause.** They took the reads of one row.

**Fix.** `--min-fraction` and `--background` take the reads that the genotype takes. Carriers of an indel that has rows at several positions are asked for again with those rows added up. The calls in the rows of an unlisted indel stay apart, as its counts do.

**Test.** `filters_parents_and_the_background_take_every_spelling`, in `end_to_end/analysts/`.
