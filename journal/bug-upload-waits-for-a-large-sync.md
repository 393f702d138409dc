# An upload waits for a stalling disk to sync a large transfer (open)

**How it showed.** In one of five runs of the check with a stalling disk, an upload of 932 kB stood for 97 s, where the judge allows 90.
One worker's syncs took 100 s, and the leader had called it sick after 5 s.

**Cause.** A sync holds its transfer up only once it has taken 4 s longer than its bytes would at 1/128 of the port's rate (`review_disk`).
For 713 kB on ports of 8 Mbit/s that is 95 s. A worker that is known to be sick or stalled gets the same allowance. The test of
[the earlier fix](bug-upload-waits-for-slow-disk.md) uploads too little to meet this.

**Fix.** None yet.

**Test.** `known-issues/upload-waits-for-a-large-blocks-sync`, which is expected to fail.
