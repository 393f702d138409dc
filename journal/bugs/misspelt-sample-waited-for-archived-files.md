# A misspelt sample made a job wait for archived files

**Found by** an independent test of archived reads.

**How it showed.** The job never named the sample. It waited for files that it did not need, or advised to drop them.

**Cause.** A night dropped its step's error and left the store, so that an ordinary job would find the fault again.

**Fix.** A night whose files are not all there fails with that error.

**Test.** `a_misspelt_sample_fails_a_job_whose_files_are_archived`.
