# One slow disk stopped jobs and downloads while every slot was idle

**How it showed.** With syncs of 100 s on one worker of five, a job and a download sometimes stood still with no busy slot and a few transfers waiting.

**Cause.** A sender reads its first bytes before it connects, and for as long as it said that it waited for its disk, the transfer kept both
ports without a slot. That fits what was seen, but we did not trace which read had waited.

**Fix.** Such a transfer [gives way](bug-job-waits-for-a-crawling-disk.md) after 4 s, and [another holder sends](bug-download-waits-for-a-dead-disk.md).

**Tests.** `a_download_goes_round_a_disk_that_is_dead_or_crawls`, in which the dead disk holds the client's port in just this way.

**Cost.** None beyond those of these two fixes.
