# A hung disk was taken for sound again while the other disks stalled

**How it showed.** An independent tester found it while looking for other ways in which `a_job_ends_without_a_disk_whose_syncs_hang_and_the_disk_is_named` could fail.
If the sound disks stalled for some seconds near the job's end, its report named no sick worker.

**Cause.** A sync is slow only if it takes four times as long as the median worker's. The same rule ended a verdict, although that sync had never returned.

**Fix.** A verdict lasts while the worker's sync is stuck, which shows in reports that keep growing, whatever the others' take.

**Test.** `a_disk_whose_sync_hangs_stays_sick_when_the_others_stall`.

**Attack.** The first fix kept the verdict for as long as syncs took 4 s. Another independent tester found that a merely slow disk then stayed sick beside one that hung,
so that a job of 42 s took over 140. `a_disk_that_is_no_slower_than_the_median_is_not_kept_sick_beside_one_that_hangs` shows that.
With one slow, one hung and one sound disk among three, a job takes about three minutes, before and after these fixes.

**Cost.** None.
