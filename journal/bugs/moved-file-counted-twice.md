# A file that was moved or restored after its adoption was counted twice

**How it showed.** An adopted folder was moved to another disk, with a link left in its place, and was adopted there too. A job on both data
sets counted every file twice, with status 0. So did one on a restored file and a later hard link to it.

**Cause.** Files were compared by the paths and the inodes that they had when they were listed.

**Fix.** If files of a job have one length and no hash tells them apart, the job asks their holders which inodes their paths lead to now, and fails if
two are one (`job/input/twins.rs`). It does not commit before the living holders have answered.

**Test.** `a_file_that_was_moved_or_restored_after_its_adoption_is_still_counted_once`.

**Cost.** Two new messages in version 5, and one round trip before the commit of a job that has such files. Nothing is read.
