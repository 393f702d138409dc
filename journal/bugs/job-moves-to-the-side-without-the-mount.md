# A job moved to the side that lacked its mount

**How it showed.** Three workers without a shared folder were cut off from the two that had it. A job over that folder moved to the three,
and failed after `--input-timeout` while the two stood idle.

**Cause.** The choice of a job's crew took shared input to be readable everywhere.

**Fix.** For each shared file that some worker could not read, the job notes who can and who cannot. A crew needs a worker that may be able to
read each such file, once any worker is known to. While none of the crew is, the shunned workers are asked to check the file too. So the
job also finds a mount that returns on the other side, and does not move in an outage that hits all workers.

**Test.** `a_job_moves_to_the_side_that_has_its_mount` in `sim`.

**Cost.** While such a file is in doubt under a partition, each worker checks it once a second. An outage on one side only moves the job, which
then makes that side's map output again.
