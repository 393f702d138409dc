# A disk without inodes failed jobs beside an empty disk

**Found by.** An independent test with two disks on each worker.

**How it showed.** A night failed "waiting for room", while every worker had a nearly empty disk.

**Cause.** The probe passed a refusal for want of room as "merely full", and placement judged room by free bytes alone. So the disk kept its turns, and each refusal quarantined its worker for longer.

**Fix.** A disk that refuses the probe's file has no free bytes until it takes 16 files at once. Others then take its turns, and the leader does not count its room. Its trash gives way only to a file that no other disk can take.
A quota may stop a large file and pass the probe once that is deleted. So a disk that has refused a blob or a task stands back for ten minutes, if any other has room. So does one that reports few inodes.
That report alone never makes a disk full, since a file system may report none and work.

**Cost.** A quota that only large files reach still fails a task every ten minutes. No real quota was tried, only its error.

**Test.** `go_round_a_disk_without_inodes` in `crates/store/tests/full_disk.rs`.
