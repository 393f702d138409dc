# `--overwrite` deleted input that it reached through a second mount

**How it showed.** With one folder mounted twice, as in a container, the input was deleted with exit 0.

**Cause.** The guard compared names.

**Fix.** It compares devices and inodes, and [only delivered files are
replaced](bug-overwrite-deletes-adopted-input.md).

**Test.** `overwrite_knows_its_input_under_a_second_mount`.

**Cost.** None.
