# A file that gives its length as 0 was stored and counted as empty

**How it showed.** `data put` of a file in `/proc` stored no byte, with status 0, and `run` counted no word of it. Some file systems in user space show
their files in the same way.

**Cause.** Only as many bytes are read as the file is said to have.

**Fix.** The client tries to read a byte of each file of length 0, and refuses the file if it gets one.

**Test.** `a_file_whose_length_hides_its_content_is_neither_stored_nor_counted_as_empty`.

**Cost.** Each empty file is opened once more.

**Left.** Nothing: [other lengths](length-given-too-small.md) are now checked too, and adoptions have [a check of their own](file-without-a-length-is-adopted-empty.md).
