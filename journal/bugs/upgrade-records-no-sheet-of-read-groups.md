# The first night after the upgrade recorded no sheet of read groups

**How it showed.** An independent test of the upgrade found it. The sheet's lines named no files, and the files were archived. No withdrawal or relabel was possible.

**Cause.** Version 7 did not list a file's read groups, and only the file was ever asked for them.

**Fix.** The night's review reads them from the store's notes, and the log records them before the commit. A note has only hashes of withheld groups, so such a file still needs its header or lines that name it.

**Test.** `the_first_night_records_a_sheet_of_read_groups_without_the_files`.
