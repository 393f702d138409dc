# A hung disk was taken for sound again while the other disks stalled

**How it showed.** An independent tester found it while looking for other ways in which `a_job_ends_without_a_disk_whose_syncs_hang_and_the_disk_is_named` could fail.
If the sound disks stalled for some seconds near the job's end, its report named no sick worker.

**Cause.** A sync is slow only if it takes four times as long as the median worker's. The same rule ended a verdict, although that sync had never returned.

**Fix.** The comparison only begins a verdict. It lasts while the worker's own syncs take 4 s, as the guide says.

**Test.** `a_disk_whose_sync_hangs_stays_sick_when_the_others_stall`.

**Cost.** None.
