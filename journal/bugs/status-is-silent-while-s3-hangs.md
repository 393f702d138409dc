# A job did not say that it was waiting for S3

**How it showed.** S3 hung for all workers. 55 s after it had begun to answer new requests, the job had not ended, and its status gave no reason.

**Cause.** The job was not stuck. The requests that had hung were never answered, and each is given up after two minutes without a byte. With three workers of one thread, the job committed
the right answer at these times after the end of the hang:

| what a request of that time waits for | a hang of 20 s | of 150 s | of 270 s |
|---|---|---|---|
| the answer, for ever | 109 s | 100 s | 99 s |
| the body, for ever | 109 s | 101 s | not tried |
| the answer, until the hang ends | 8 s | not tried | not tried |

So the fault costs only time, as promised. But a worker reports nothing until its request has timed out, so the status named no wait.

**Fix.** Once all of a job's running maps read from S3 and are over 30 s old, its status says so, and foretells no end. The two minutes stay: a shorter limit would fail sound reads from a slow store.
`AWS_READ_TIMEOUT` sets it.

**Test.** `a_job_whose_reads_from_s3_all_hang_says_so_and_foretells_no_end`.

**Cost.** The leader cannot tell a hung read from a long map, so the message names both. It also takes the place of the progress line for a job whose sound splits from S3 all take that long.

**Left.** A job can go on up to two minutes later than it might.
