# The old sheet of a panel is forgotten

**How it showed.** In an independent review of withdrawals, version 6 had counted some regions with a sheet that swapped two files. The output was removed. After the upgrade, a withdrawal deleted the other person's upload.

**Cause.** Only old jobs over the whole genome were suspected of having had a sheet.

**Fix.** Every job of version 6 over the data set alone is suspected, if it was the owner's or an operator's and its kind has samples. A pooled one is excused while its output is left, and a subset is excused if another output names the files.

**Test.** `a_job_over_some_regions_may_have_had_a_sheet_before_the_upgrade_too`.

**Cost.** More data sets need `--names-of` once after the upgrade.

**Jobs with several inputs** were at first left out, and so were all of versions 3 to 5, since their records name no data set. The audit log does, in entries that have the time of the job's submission.
Such a job is now suspected for the data sets of those entries. If the log has fewer of them than the job had data sets, it is suspected for every data set from before the upgrade.
Suspecting it for all of them in any case was simpler, but would have made each owner settle other people's jobs. The test is `an_old_job_over_two_data_sets_may_have_had_a_sheet`.

**A review of the fix** found that `--names-of` a job of version 6 with `--count-mates-once` went by the headers, and dropped another's file. That is refused now. The test is `an_old_job_that_counted_mates_once_cannot_tell_whose_the_files_are`.
