# A night that ends with status 1 counts as delivered

**How it showed.** An independent test of nights sent a night's report to a full disk. The night failed, and its repeat with `--overwrite` replaced the changes by empty ones.

**Cause.** The delivery was recorded, and the failure to print then became the command's status.

**Fix.** Once a delivery counts, a report that cannot be printed is a warning.

**Test.** `a_night_that_counts_as_delivered_does_not_fail_for_its_report`.

**Cost.** A script that reads such a command's JSON may find none, with status 0.
