# In Python a job stood for another cluster's

**How it showed.** A `Job` that was given to another `Cluster`, or used after `SLUICE_CLUSTER` or the working folder had
changed, meant the other cluster's job of that number.

**Cause.** The address was resolved anew at each call, and an input kept only the job's number.

**Fix.** A `Cluster` settles its address, credential and user when it is made. A job of another address is refused as an
input.

**Test.** `test_a_job_stays_with_its_cluster`.

**Attacked.** An independent check gave a job to another cluster alone, in a generator, and after pickling it. Each raised `ValueError`. It also made
a `Cluster` from a symbolic link and then moved the link to the other cluster. The job still gave its own table, also when it was unpickled under
another `SLUICE_CLUSTER` and working folder, and a new `Cluster` of that link refused it.

**Cost.** One cluster under two addresses counts as two; use `cluster.job(job.id)`.
