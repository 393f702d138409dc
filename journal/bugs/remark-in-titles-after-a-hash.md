# A remark in titles after a `#` is ignored

**Found by** a review of the fixes for users' tables.

**How it showed.** Regions under `#chrom`, `start (one-based)` and `end` were read as BED, with status 0.

**Cause.** Titles that are not all known are taken for a comment.

**Fix.** A comment that names the columns of regions or ploidy is refused if it gives the positions another unit or origin, in brackets or not.
To refuse every unknown remark would also refuse `start (hg19)`, and the names of assemblies cannot be listed. So a remark in words that Sluice does not know is still a comment.

**Test.** `titles_after_a_hash_are_refused_only_if_they_count_in_another_way`.
