# Copies of two schedulers' folders made a second quorum

**Found by** an independent test of replacing schedulers.

**How it showed.** Two schedulers that were only paused were started elsewhere from copies of their folders. Both sides confirmed an upload, and one was lost.

**Cause.** A scheduler could tell that its folder was a copy, but heeded that only for `--presume-lost`.

**Fix.** Such a scheduler is admitted as one with an empty folder is: only if most others have logs of their own, or with `--force-join`.

The first idea was to treat every copy so. But then a cluster whose folders are all put back from file backups would not start, although nothing is in doubt: a process that has its predecessor's address on the same machine knows that it is dead. So a process's id now includes a hash of that place, and only a copy in another place must wait. The same rule stops an outdated folder on a machine from which its scheduler has since moved.

A review of the fix made two quorums from block snapshots, which keep a file's inode. So among several schedulers a new address is enough now.

**Test.** `nor_do_they_if_they_have_copies_of_the_old_folders`, and `one_member_may_move_with_a_copy_of_its_folder` for the sound case.

**Cost.** Moving most schedulers at once, or the only one with a copy of its folder, needs `--force-join` for one start.
