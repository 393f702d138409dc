# A hung mount delayed every later delivery

**Found by.** An independent test with a mount that never answers.

**How it showed.** After one fetch into that folder, each fetch to any other took over 30 s.

**Cause.** A step that is stuck in the kernel cannot be stopped, and kept its turn among the worker's steps of exports. Later ones waited behind it until the leader gave them to another holder.

**Fix.** A step that has not ended a second after it was stopped gives up its turn. While 32 such steps hang for each of its threads, the worker refuses further ones at once, so they go to other holders.

**Not taken.** The leader could remember the worker across requests. But then it would not deliver to sound folders either, though it may be a part's only holder.

**Test.** `a_worker_whose_mount_hangs_still_delivers_to_other_folders`.

**Cost.** Each such step keeps a thread and its buffer until the mount answers. A delivery into the hung folder itself still waits up to 30 s for that worker, and `sluice nodes` does not name it.
