# A download waited 120 s for each transfer that it had asked of a dead disk

**How it showed.** Every block had a good copy, and a download of 10 s had not ended after 480 s.

**Cause.** Senders were chosen once, and a transfer that waited for a disk kept its ports until the disk's timeout. At 1 kB/s no timeout came.

**Fix.** A disk that lets a transfer move less than 1/128 of `port-rate` for 4 s makes its worker *stalled* for a minute. Every blob that
a stalled worker is to send or receive, waiting or under way, is handed back if another worker would do, and its owner prefers the
other (`cluster/recall.rs`). This test is absolute, since a dead disk may be the only one that has been read. So that the work ends
where all disks are slow, a blob begins again twice at most.

**Tests.** `a_download_goes_round_a_disk_that_is_dead_or_crawls`, `an_upload_and_a_download_end_when_every_disk_crawls`.

**Attacked.** An independent check let one disk of three read 1 kB/s, began a delivery by the workers and a download of one output of 4 MB, and
restarted the leader 3 s later. Both were right, and had ended after 13 s.

**Cost.** A disk that only pauses for over 4 s can cost a blob the bytes that had crossed.
