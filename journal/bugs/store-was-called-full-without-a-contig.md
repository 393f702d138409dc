# A store was called full though it lacked an added contig

**Found by** an independent test of archived reads.

**How it showed.** `data ls` said `0 lacking`, the files were deleted, and every later run failed.

**Cause.** The fill gave up when its review found unfit members, and nothing recorded them.

**Fix.** The fill counts their files again. A member that is not known to serve the listed options counts as lacking.

**Test.** `a_store_is_filled_for_a_reference_that_has_grown`.
