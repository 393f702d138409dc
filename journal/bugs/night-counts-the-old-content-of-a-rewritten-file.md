# A night counted the old content of a rewritten file

**How it showed.** An independent test of the nights redid an adopted BAM file under its name. The next night exited 0 with the old counts.

**Cause.** A night went by the catalog's hashes, and asked no holder.

**Fix.** Every holder that is up is asked about the files that a night takes from the store (`job/cohort/rewritten.rs`). It compares the length
and the stamp, and hashes a file only if that was touched and has its old length. The periodic looks could not serve: they are minutes old, and do not tell
a rewritten file from an archived one.

**Test.** `a_night_refuses_a_rewritten_file_but_not_one_that_is_touched_or_archived`.

**Cost.** Each night the leader goes over the list of files, and the workers open each adopted copy without reading it. A holder whose disk hangs
costs 30 s. After a `chmod` of the cohort, the next night waits for one hashing of it.
