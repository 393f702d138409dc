# One slow disk stopped jobs and downloads while every slot was idle

**How it showed.** With syncs of 100 s on one worker of five, a job and a download sometimes stood still with no busy slot and a few transfers waiting.

**Cause.** A sender reads its first bytes before it connects, and for as long as it said that it waited for its disk, the transfer kept both
ports without a slot. The syncs had nothing to do with it. The script had slowed that disk's reads before, and the lab goes on charging
for such reads after the rate is raised and the worker is restarted. So the disk could read nothing for a minute or more.

**Fix.** Such a transfer [gives way](job-waits-for-a-crawling-disk.md) after 4 s, and [another holder sends](download-waits-for-a-dead-disk.md).

**Tests.** `a_download_goes_round_a_disk_that_is_dead_or_crawls`, in which the dead disk holds the client's port in just this way.

**Attacked.** An independent check gave two workers of five syncs of 100 s, with only one slot, and began an upload, a job and a download of an
earlier output together. The download took 2 s, the job 6 s and the upload 22 s, and both outputs were right.

**A second cause.** A job that builds on an earlier output reduces each partition on a holder of its part. If all that the job asked of a dead
disk was such a part, no map or transfer showed the disk to be bad, and the reduce was taken to hang only after 120 s. Now the part's
other holder tries too, after 5 s and the time that a crawling disk would need, and the job prefers other workers from then on. A partition
moves once at most for this reason. `a_job_goes_round_a_dead_disk_that_holds_parts_of_its_base` shows it.

**A bug of the lab.** The script moves on to the next worker before the lab's debt is paid, so two disks of five were dead at once, though
it had set both back to 1 MB/s. Where they were both holders of a block, no engine could have ended the download. Setting a read rate now
clears the debt. That also takes the dead disk out of the script, which is left with its slow syncs. The two tests above keep one disk dead
throughout, which the script does not. But they allow 120 s where it allows 35 s, so that they do not need a quiet machine. The script is
unchanged, and holds with the old lab and the new.

[Three more waits of this kind](disk-dies-under-a-flush.md) were found by reading the code, and have been fixed since.

**Cost.** A reduce on a base that is only slow, or that waits for a thread, may be done twice, and its segments then cross the switch again.

**An independent check** of the second cause struck a job just as its partitions moved: it restarted the other workers, killed the leader, and mended and restarted the bad one. Each job
ended within 17 s with the right answer. If a part's other holder dies too, the job waited for the dead disk as it would for any stuck task, and gave its base up after 160 s.
That broke B10 and R5, and [has been fixed](base-with-one-hung-holder.md).
