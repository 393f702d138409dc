# Python took Sluice's own mark for a part of an output

**How it showed.** An independent tester of the clients found that `to_arrow` refused every tab-separated output if `TMPDIR` had no extended attributes.

**Cause.** There the marks are in the file `.delivered-by-sluice`, and `read_output` took every file for a part.

**Fix.** It passes over hidden files.

**Test.** `test_hidden_files_are_not_parts_of_an_output`.

**Cost.** None.
