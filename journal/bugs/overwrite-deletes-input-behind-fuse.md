# A second overwrite deleted input that had been read through FUSE

**Found by** [a review of tests that had lost strength](../tests-that-lost-strength.md).

**How it showed.** A job read its old output through a mount that shows other times or bytes. Its overwrite moved that file to `DIR.previous`, and the next deleted it.

**Cause.** Input was recognized by its inode or its times, and FUSE may make up both.

**Fix.** A file that is as long as one of the command's inputs on FUSE is left out of the receipt of `DIR.previous`. The next overwrite keeps it, and says so. A refusal would have stopped sound jobs.

**Test.** `input_that_a_mount_shows_with_other_times_or_bytes_outlasts_a_second_overwrite`, which was an expected failure.

**Cost.** A file that has such a length by chance stays until its user removes it.

**Left.** Nothing ties a file to input that the mount shows with another length too, or that is mounted only on the workers.
