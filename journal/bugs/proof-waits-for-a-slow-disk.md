# An upload waited for a crawling disk to read its copy

**How it showed.** The check with a stalling disk, in `make test` on a very busy machine, found that an upload of 932 kB stood for 135 s, where the judge allows 90.
The upload had begun just before most schedulers were killed. When they came back, one worker's disk read 1 kB a second.

**Cause.** An upload that another command or leader may have begun counts a copy only once it has been read. A block with two holders was never sent again,
so the upload waited for the slow one's answer. The logs do not show that wait, but the same scene, made on purpose, stands still in the same way.
So did the repeat of a confirmed upload. `data add` of equal files would have, since [it now has their copies read](adding-equal-files-voids-the-backup.md).

**Fix.** If a worker has not answered for 20 s, the block gets one spare copy on another machine, which is proved instead. The client sends it, or for a repeat another holder does.
An adoption that leaves an equal upload as it is waits only for one of its copies. A drain still waits for the slow disk, and so does an upload if no other machine can take a copy.

**Test.** `an_upload_that_relies_on_earlier_copies_goes_round_a_disk_that_cannot_read_them` in `survival`. The check is unchanged.

**Attack.** An independent tester ran 14 repeated, resumed and added uploads on crawling disks, with a full, cut-off or slow target, rotten copies or a killed leader. All 13 downloads were right,
and the one refusal was for rotten copies. When all disks were equally slow, spares were made that gained nothing: one upload moved 21 MB in place of 6.6, in 73 s in place of 69.

**Cost.** Blocks on a disk that is that busy can get a third copy, which is kept as a spare.
