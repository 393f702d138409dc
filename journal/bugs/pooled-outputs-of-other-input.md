# A withdrawal did not name pooled outputs of a copy of her file

**Found by** an independent test of the operator's tools.

**How it showed.** Her file had also been counted with `--pooled` by its path, and in another user's data set. An operator's withdrawal named neither output.

**Cause.** An output of other input was reported only if it listed her name, or if the owner's keys led to it.

**Fix.** One that is pooled or has a sheet is reported as `may hold`, unless all of its input is data sets that are known to lack her files. It is not removed, since nothing shows that it has her reads.

**Test.** `a_pooled_output_of_a_copy_of_her_file_is_named_and_one_of_other_files_is_not`.
