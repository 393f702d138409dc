# Eight seconds of 503 from S3 failed a job

**How it showed.** While S3 answered 503, a job failed with "failed 4 times".

**Cause.** Every error of the network was `Retryable`, which uses up tries without a pause. A 403 on one worker was
`Fatal`.

**Fix.** For a job's input these are `Outage` and `Unreadable`, and are treated like [a late
mount](late-mount-on-two-workers.md). An object whose ETag has changed still fails the job.

**Test.** `a_job_waits_while_its_input_on_s3_is_out_of_reach`, and in the simulator
`outages_of_the_storage_fail_a_job_only_if_one_lasts_for_the_whole_timeout`.

**Attacked.** An independent check had a stub of S3 hang for all three workers for 40 s: under one job before it answered, and under another in the
middle of each body. The hung requests were never answered. The status said that the job waited for splits from S3. Each job gave the right output 88
s after the stub served new requests again, so a hang costs much more than the 16 s of an outage that answers.

**Cost.** A job resumes up to 16 s after the outage ends. Workers with a wrong endpoint make it wait, and say why, until
`--input-timeout`.
