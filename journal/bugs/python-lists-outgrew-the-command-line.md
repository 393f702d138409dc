# Python could not name a large cohort's files

**Found by.** An independent test of the stated limits.

**How it showed.** A list of 60,000 files, or of an exome's regions, raised "Argument list too long".

**Cause.** The client put them on the command line. Only samples and `Cohort.add` had a way round, each its own.

**Fix.** Any command of over 32 KiB goes into a temporary file, with a zero byte after each word, and runs as `sluice --arguments-from FILE`. So every list means what it would on the command line. The list file of `Cohort.add` is gone.

**Test.** `test_a_job_may_have_more_files_than_a_command_line_holds` and `test_lists_may_be_longer_than_a_command_line`.
