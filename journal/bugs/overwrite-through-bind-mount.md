# `--overwrite` deleted input that it reached through a second mount

**How it showed.** With one folder mounted twice, as in a container, the input was deleted with exit 0.

**Cause.** The guard compared names.

**Fix.** It compares devices and inodes, and [only delivered files are
replaced](overwrite-deletes-adopted-input.md).

**Test.** `overwrite_knows_its_input_under_a_second_mount`.

**Attacked.** An independent check gave the input through a bind mount of the single file, and through a read-only one
of its folder. Both were refused. [Through an overlay it was deleted](overwrite-through-an-overlay.md), which is now
fixed.

**Cost.** None.
