# After a restore, an export dropped a file that had returned

**Found by** an independent test of the operator's tools.

**How it showed.** A file was out of the data set at a backup, and was then added, exported and archived. After the restore, the nightly export took it out, so no import could bring it back.

**Cause.** The export could not tell the restored departure from a second one.

**Fix.** A data set counts each file's returns, and the cohort records the count with which it last saw the file there. It drops or replaces the file only for a data set that knows of as many.

**Cost.** A number for each file in the catalog, the transcript and the register. Returns under version 8 are not counted.

**Test.** `a_restore_does_not_make_a_file_leave_the_export_that_has_since_returned`.
