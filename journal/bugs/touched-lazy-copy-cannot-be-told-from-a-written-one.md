# A touched copy cannot be told from a written one before it is hashed

**Found by** an independent test of first nights. **It cannot be fixed.**

**How it shows.** The only copy of a lazily adopted file gets a `chmod` before anything has read it. The job fails, and says that the file has changed.

**Why it stays.** All that is known of the listed content is its length, inode and times. A `chmod` moves only the `ctime`. So does a write whose time is then set back, as by `rsync --inplace --times`.
To accept the first is to accept the second, and so to count other content than was adopted, which `an_only_copy_that_is_rewritten_before_it_is_read_is_not_counted` forbids.
A changed mode would be no proof either, since such a copy usually sets the mode too. With a second copy, or once the file is hashed, a touch costs only time.

**Test.** `a_copy_that_is_touched_before_it_is_hashed_costs_only_time` is expected to fail.
