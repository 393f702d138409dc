# A long listing dropped every worker

**How it showed.** A lazy adoption of 10,000 files in a deep folder ended each worker's session, and was asked for again at each
join.

**Cause.** A listing was bounded by its count and not by its bytes, and [no sender
checked](one-file-locks-every-worker-out.md).

**Fix.** A listing that does not fit is replaced by an error, which fails the adoption and names the limit.

**Test.** `a_folder_whose_listing_is_too_large_fails_its_adoption`.
