# One slow disk stopped jobs and downloads while every slot was idle

**How it showed.** With syncs of 100 s on one worker of five, a job and a download sometimes stood still with no busy slot and a few transfers waiting.

**Cause.** A sender reads its first bytes before it connects, and for as long as it said that it waited for its disk, the transfer kept both
ports without a slot. The syncs had nothing to do with it. The script had slowed that disk's reads before, and the lab goes on charging
for such reads after the rate is raised and the worker is restarted. So the disk could read nothing for a minute or more.

**Fix.** Such a transfer [gives way](bug-job-waits-for-a-crawling-disk.md) after 4 s, and [another holder sends](bug-download-waits-for-a-dead-disk.md).

**Tests.** `a_download_goes_round_a_disk_that_is_dead_or_crawls`, in which the dead disk holds the client's port in just this way.

**Left.** The script moves on to the next worker before that debt is paid, so two disks of five can be dead at once. After the fix it
passed twice and failed five times, on a heavily loaded machine. In the two failed downloads that we traced, both holders of a block could
read nothing, so no engine could have ended them. Those runs need a script in which only one disk is bad at a time. But one job over a
data set stood still for 35 s beside a single dead disk, before it had asked for any transfer. It probably waited for a task on that disk,
which is taken to hang only after 120 s. That is not fixed.

**Cost.** None beyond those of these two fixes.
