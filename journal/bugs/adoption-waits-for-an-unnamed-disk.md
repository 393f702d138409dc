# An adoption waited for a disk that nothing named

**How it showed.** An independent tester of a related fix found it. One worker's syncs hung. `data adopt` made no progress, and `sluice nodes` showed nothing wrong.

**Cause.** A listing syncs the worker's memory of its mounts, but syncs were timed only while a job was open.

**Fix.** They are timed during a listing too, so `sluice nodes` names the disk. The adoption still waits, as it does for slow reads: it needs that
worker's listing, and without the sync a power cut could make a later adoption miss files.

**Test.** `a_disk_whose_syncs_hold_up_an_adoption_is_named`.

**Attack.** Another independent tester saw syncs that hang or take 20 s named during adoptions, and found nothing wrong.

**Cost.** A worker syncs one byte every two seconds while it lists a folder.
