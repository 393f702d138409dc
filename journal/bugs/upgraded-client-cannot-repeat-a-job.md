# A job was refused when an upgraded client repeated it

**How it showed.** An independent check ran jobs with tokens on the previous release, upgraded the cluster and the client, and repeated four of them. A `variants` job and a `wordcount` job were refused,
as having other options or input.

**Cause.** The fingerprint of a job includes the revision of its code, and that of `variants` had risen from 2 to 4. The other refusal was right, and the previous release gives it too: the check had
edited that job's data set.

**Fix.** One was built and undone, because it gave a wrong answer. It compared a repeat as if it had the revision of the job that its token belongs to, and eight of the check's nine `variants` jobs were then found.
But a revision is raised when results change. An independent attempt to break the fix ran `--count-mates-once` on the previous release, over mates that do not overlap, upgraded, and repeated the command. It got the old
output with status 0, which lacks an SNV that the same command finds with a new token or without a cluster. The refusal now names the revision, and says how to get either answer.

**Test.** `a_token_does_not_get_the_answer_of_another_revision`. `a_job_is_found_by_its_token_after_its_client_was_upgraded` is expected to fail.

**Cost.** None.

**Left.** The refusal. If the old job has committed, no fix is possible: a repeat can only get the old answer, make a second job, or be refused, and the refusal does least harm. A job that ended without an output could be
reported as it is, which was not tried.
