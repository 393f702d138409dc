# A withdrawal misses the sheet of a running job, or of one that a restore has lost

**How it showed.** In independent tests of withdrawals, the job with the first sample sheet was still running, or came after the backup that was restored. The withdrawal went by the headers, and deleted another person's upload.

**Cause.** Only the committed jobs in the log were asked for the latest sheet.

**Fix.** An unfinished job with a sheet counts too. The workers remember the hash of each new sheet, so a restored cluster knows that it has lost one. In both cases the withdrawal is refused until an output has that sheet.
A job that has failed still does not count, since its sheet may be why it failed.

**Test.** `a_sheet_counts_before_its_job_has_ended` and `a_sheet_outlasts_a_restore`.

**Cost.** One memo goes to every worker whenever the sheet changes. A withdrawal is refused while a job with a new sheet runs.
