# A job was refused when an upgraded client repeated it

**How it showed.** An independent check ran jobs with tokens on the previous release, upgraded the cluster and the client, and repeated four of them. A `variants` job and a `wordcount` job were refused,
as having other options or input.

**Cause.** The fingerprint of a job includes the revision of its code, and that of `variants` had risen from 2 to 4. The other refusal was right, and the previous release gives it too: the check had
edited that job's data set.

**Fix.** A repeat is compared as if it had the revision of the job that its token belongs to. It gets that job, with the output of the old revision, just as `sluice wait` would. To count again, use a new token.

**Test.** `a_job_is_found_by_its_token_after_its_client_was_upgraded`. Of the check's nine `variants` jobs, eight are now found. The new client refuses the `--sites` file of the ninth before it asks.

**Cost.** None.

**Left.** The new client adds to a job's options its warnings, and the files whose indexes it has proved. So a repeat with `--regions` over indexed BAM files on shared storage was still refused in a trial. The refusal
names the job, and makes no other. The leader does not look inside options, and to ignore them would give a job of other options for an answer. A client could ask again without those additions, which was not tried.
`a_job_is_found_by_its_token_although_a_newer_client_adds_what_it_has_proved` is expected to fail.
