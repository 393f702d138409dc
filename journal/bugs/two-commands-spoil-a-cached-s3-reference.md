# Commands that started together with one reference on S3 failed each other

**How it showed.** An independent tester of the clients found it. Of six commands with a `--reference s3://...` that was not yet in the cache, four failed with "changed while it was read".

**Cause.** Each command downloaded the object, and renamed its download over the copy that an earlier one was packing. That changed the open file's `ctime`.

**Fix.** A download takes its name only if that is free, or if the file there lacks its hash. Otherwise it is discarded. There is no lock, so a paused or dead command holds up no other.

**Test.** `a_slower_download_leaves_alone_the_copy_that_another_command_has_made` in `end_to_end`.

**Attack.** Another independent tester ran six commands at once on a cache that was new, damaged or incomplete. None of 120 failed, against 90 before.

**Cost.** Commands that start together still each download the object, and the slower ones read the first copy once to check it. If the copy is damaged, and a command is paused between
its last look at it and the rename, it can still replace another's new copy. That other command may then fail as before, and passes when it is repeated.
