# A damaged cache became the cohort's reference

An independent test of cohorts in folders found it. A page of the packed reference in the user's cache was zeros, as after a loss of power. `init` stored that, and `verify` called it sound. Without the FASTA, no update worked, not even a withdrawal's.

The pack's checksums cover what was written, and nothing compared that with the file's own hash. Now the copy is hashed, and a damaged file is removed from the cache. `verify` compares the hash too, and for a cohort that format 8 has made so, a repeated `init` stores the reference again.

`a_damaged_cache_is_not_stored_as_the_reference` and `a_damaged_reference_is_named_and_stored_again` show it.
