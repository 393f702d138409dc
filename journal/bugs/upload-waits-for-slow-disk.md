# An upload waited 120 s for one worker's syncs

**How it showed.** With syncs of 100 s on one worker of five, 600 kB took 120 s while four workers were idle.

**Cause.** A block that had arrived waited for its sync until the disk's timeout. Syncs are timed only while a job runs, so the worker was not even sick.

**Fix.** A sync that takes 4 s longer than its bytes would at 1/128 of `port-rate` makes the worker stalled, and its blocks
[are recalled](download-waits-for-a-dead-disk.md) and sent to others.

**Test.** `an_upload_goes_round_a_disk_that_cannot_read_or_cannot_sync`.

**Attacked.** An independent check gave two workers of five syncs of 100 s in the middle of an upload with `--copies 3`, which left just enough sound
ones, and then restarted the leader. The upload ended after 50 s with three copies, and was read back.

**Cost.** Where all syncs are that slow, a block may be sent three times.
