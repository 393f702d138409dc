# Two passing read errors failed a job

**How it showed.** Two of six workers restarted, each three seconds before its mount, and the job failed with "No such
file or directory".

**Cause.** An error of the file system was reported as bad content, and the second worker that found bad content failed
the job. One error on the only copy of an adopted file did the same.

**Fix.** `Failure::blame` is now the one place that says whose fault a failure is. `Unreadable` and `Outage` are the
storage's. They cost no try: the worker, or its copy, pauses for 1 to 16 s and tries again (`job/input/readers.rs`). A
wrong path still fails at once: it is a file on shared storage that nobody has read in this job, and that every worker,
or 32 of them, is refused. Workers that have restarted during the job are no witnesses of that.

**Test.** `input_that_no_worker_can_read_for_a_while_is_waited_for` and
`a_path_that_no_worker_has_ever_read_fails_the_job_at_once`.

**Attacked.** An independent check took the folder of an adopted file's only copy away three times under a job, for 6 s or more each, and changed the
leader during the second. The status named the file and the error each time, and the job committed the right output.

**Cost.** A file that is deleted under a job, and an adopted file with no copy left, now fail it only after
`--input-timeout`. So does a wrong path after a change of leader.
