# --allow-absent left files out without naming their worker

**How it showed.** A worker that froze just before an adoption, or came back during it, lost its files from the data set, with no warning.

**Cause.** The client named the workers that were down at some other instant than that of the leader's decision.

**Fix.** The leader commits the list with the files, or just before the seal. The catalog, the adopting command and each job's report give that list, which
also counts expected workers that never joined. An eager adoption now asks the workers that come while it runs.

**Test.** `the_data_set_and_its_jobs_name_the_workers_that_did_not_answer`.

**Attacked.** An independent check froze a worker and killed the leader one second into `run --adopt --allow-absent`. The report named the worker, and
so did that of a job after a restore from a backup. With the worker dead, `data add --adopt --allow-absent` named it, and so did the next job on that
data set.

**Cost.** New fields in version 5. A first night gives its warning at its end, since the list is not known at its start.
