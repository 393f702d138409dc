# An export wrote its whole list of files for each batch

**Found by.** An independent test of the stated limits. The same growth in `add` was found by a review of the fix.

**How it showed.** An export of 100,000 files with 12 read groups each had written 6.3 GB, for a store of 427 MB, when it was stopped.

**Cause.** Each batch was entered as if a sheet came with it, and a first sheet needs all rows of the register. A register that was loaded whole was written whole, and the old copies stayed until the last sweep.
An `add` of a name with fewer folders than some other name has loads all rows too. Ten such adds beside 1,000 files took 3.9 MB, where those had taken 1.5 MB.

**Fix.** An export says that it has a sheet only if it has one. A register that is loaded whole only to judge new files writes the rows that differ. After each batch, an export deletes the segments that its commit has merged.
Without that last step, segments that are merged again and again would still take several times the register.

**Test.** `folders/growth.rs` in the end-to-end tests. Its export of six batches took 11.4 MB at most, and now takes 8.1 MB, to leave 6.6 MB. The export of 100,000 files was not repeated.
