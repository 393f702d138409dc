# One file with over 4,096 read groups blocked all withdrawals

**Found by.** An independent test of the stated limits.

**How it showed.** Nobody could be withdrawn from the data set without `--confirm`, and the advised `relabel --headers` changed nothing.

**Cause.** Such a header counted as unknown, so the file might have had anybody's reads. So did one whose read groups took over 64 KiB, which a review of the fix found.

**Fix.** It is recorded by its samples, as the files of version 7 are. A file that was added earlier gets them from `relabel --headers`. A log of version 8 replays as before. Protocol 9 has one more kind of `Inspection`.

**What is left.** The header still counts as unknown if its samples alone pass those bounds, or one of its groups has no `SM`. Within 4,096 groups and 1 MiB, `relabel --headers` then reads it.

**Test.** `a_file_with_more_read_groups_than_are_told_apart_is_known_by_its_samples`.
