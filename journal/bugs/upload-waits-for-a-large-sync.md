# An upload waited for a stalling disk to sync a large transfer

**How it showed.** In one of five runs of the check with a stalling disk, an upload of 932 kB stood for 97 s, where the judge allows 90.
One worker's syncs took 100 s, and the leader had called it sick after 5 s.

**Cause.** A sync held its transfer up only once it had taken 4 s longer than its bytes would at 1/128 of the port's rate (`review_disk`).
For 713 kB on ports of 8 Mbit/s that is 95 s. A worker that is known to be sick or stalled got the same allowance. The test of
[the earlier fix](upload-waits-for-slow-disk.md) uploads too little to meet this.

**Fix.** The allowance now ends at 15 s more than the bytes need at the port's full rate. So after about 20 s the worker is stalled, and its blocks go to others.

**Test.** `an_upload_of_large_blocks_goes_round_a_disk_that_cannot_sync` in `survival`, and the check's run with a stalling disk, which `make test` now has.

**Cost.** A sound disk that is so busy that one sync takes 20 s is avoided for a minute. Its block is sent again only if another worker can take it, and twice at most.
