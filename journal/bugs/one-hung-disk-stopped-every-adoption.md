# One hung disk stopped every adoption

**Found by** an independent test of adoption under disk faults.

**How it showed.** A file on two sound workers was added by name while a third one's data disk hung. The command had not ended after five minutes, and named nobody.

**Cause.** An adoption waited for every worker that was up, for as long as its session lasted.

**Fix.** A worker that makes no progress for 30 s is treated like one that lacks its disk, if others have all the named files. What it was to hash goes to them, and its copies are sought later.
Otherwise the adoption must wait, and the client is told which worker it is.

**Test.** `an_adoption_by_name_goes_on_without_a_worker_whose_disk_hangs` in `coordinator`.

**Cost.** A copy on such a worker that differs is left out, and does not refuse the adoption.
