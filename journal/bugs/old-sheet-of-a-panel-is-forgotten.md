# The old sheet of a panel is forgotten

**How it showed.** In an independent review of withdrawals, version 6 had counted some regions with a sheet that swapped two files. The output was removed. After the upgrade, a withdrawal deleted the other person's upload.

**Cause.** Only old jobs over the whole genome were suspected of having had a sheet.

**Fix.** Every job of version 6 over the data set alone is suspected, if it was the owner's or an operator's and its kind has samples. A pooled one is excused while its output is left, and a subset is excused if another output names the files.

**Test.** `a_job_over_some_regions_may_have_had_a_sheet_before_the_upgrade_too`.

**Cost.** More data sets need `--names-of` once after the upgrade. A job that had several inputs is still not suspected, since version 6 did not record which data sets it had counted.

**A review of the fix** found that `--names-of` a job of version 6 with `--count-mates-once` went by the headers, and dropped another's file. That is refused now. It was checked with the programs of both versions, and has no test in the suites.
