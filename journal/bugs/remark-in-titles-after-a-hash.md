# A remark in titles after a `#` is ignored

**Found by** a review of the fixes for users' tables.

**How it showed.** Regions under `#chrom`, `start (one-based)` and `end` were read as BED, with status 0.

**Cause.** Titles that are not all known are taken for a comment.

**Fix.** None yet.

**Test.** None.
