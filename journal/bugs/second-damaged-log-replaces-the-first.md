# A second damaged log replaced the first

**How it showed.** A lone scheduler's log was damaged and set aside. The disk then damaged the empty log that had taken its place, and that was set aside
under the same name. Nothing was left of the only log that had the catalog.

**Cause.** There was one name for a damaged log.

**Fix.** A later one gets a number.

**Test.** `a_second_damaged_log_does_not_replace_the_first`.

**Checked.** An independent check saw the test fail without the fix.

**Cost.** Each such file takes room until the operator deletes it.
