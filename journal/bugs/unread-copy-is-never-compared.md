# A copy that could not be read once was never compared

**How it showed.** A folder was away for five seconds. Its copy stayed unproved, and the job that had read a differing one was never told.

**Cause.** The worker dropped a copy after one failure, until its next session.

**Fix.** It tries again with a growing pause, for about a day. Each session, and each job on the file, begins that anew.

**Test.** `a_copy_that_could_not_be_read_is_tried_again`.

**Attacked.** An independent check put a folder in place of a differing copy for over 20 s, just after `data adopt --lazy`, and changed the leader
meanwhile. The copy stayed unproved, and `data ls` counted the file as differing about a second after it was put back.

**Cost.** A listed copy that is deleted before it is hashed delays each job by 30 seconds, until the file is added again.
