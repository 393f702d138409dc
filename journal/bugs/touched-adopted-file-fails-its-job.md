# A `touch` of an adopted file failed its job

**How it showed.** In an independent check, `touch` of an adopted file under a job failed it with "has changed since it was adopted". No byte had changed, and the next job succeeded.

**Cause.** After a map, the worker took a copy with a new time of writing for one with other content. Only if that time was the same did it have the copy hashed again. A copy that had yet to be hashed was treated
in the same way, and so was one whose time moved while it was being hashed again.

**Fix.** In all three cases the attempt is dropped, and the next one hashes the copy, as it does after a `touch` between two maps. Nothing that was read under a changed stamp is counted, and a copy with
another length or another hash is still lost.

**Test.** `a_copy_whose_time_is_set_under_a_map_is_hashed_again_and_counts_only_if_it_is_the_same` fails without the fix. It also has a copy that was written, which is refused. The third case has no test of its own.

**Cost.** A copy that really was rewritten is read once more before it is given up.

**Left.** A file that is not adopted has no hash, so a `touch` under a job still fails that job. A `touch` during an adoption's own hashing is still taken for a write.
So is one of a file's only copy before it is first hashed, since nothing says what that held.

An independent attempt to break the fix ran twenty jobs, with one copy or two, hashed or not. Under each a copy was touched, rewritten in whole or in its unread end, rewritten and restored, or rewritten with its old time put back.
Each job gave the answer of the adopted content, or failed and named the file.
