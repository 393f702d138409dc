# A subfolder that could not be looked at was left out

**How it showed.** An independent test of input put a batch behind a broken link with a dot in its name, and others behind closed folders. The job ended well without them.

**Cause.** `Path::is_dir` is false after any error, and a missing or closed file then passed for one of another kind.

**Fix.** Any error in looking at an entry refuses the folder, unless the entry can be no input: an index, or a link that `--flat` leaves out.

**Test.** `what_cannot_be_looked_at_is_not_taken_for_a_file_of_another_kind`.

**Cost.** An unreadable file or a broken link beside the reads must be moved, or the reads named.
