# An adopted file that gives its length as 0 was counted as empty

**How it showed.** After `data adopt limits /proc/sys/fs/inotify`, a job counted no word of those files, with status 0.

**Cause.** Only the client [checked a length of 0](file-without-a-length-is-stored-empty.md), and the workers list an adoption.

**Fix.** A worker tries to read a byte of each file of length 0 that it is to adopt, also lazily or with `--trust-copies`. If it gets one, and the length is
still 0, the listing fails and names the file.

**Test.** `a_file_whose_length_hides_its_content_is_not_adopted`.

**Attacked.** An independent check adopted a folder with a link to `/proc/version`. That was refused, and so was a job
over a lazy adoption of it.

**Cost.** One more read for each empty file.

**Left.** A data set that an earlier build adopted keeps such files as empty ones. [Other lengths](length-given-too-small.md) are now checked too.
