# Some wrong keys for S3 were waited for

**How it showed.** An independent check had S3 answer 400, as it does to a token that has expired, and then had it allow `HEAD`
but refuse `GET`, as it does to a key that may not decrypt. Both jobs waited as if for an outage. This bug came with the fix for
[outages](short-s3-outage.md).

**Cause.** Only 401, 403 and 404 counted as refusals. And an object counted as read once a check had looked at it.

**Fix.** 400, unless it is for a timeout, and the redirect for a wrong region are refusals too. A check reads an object's last byte.

**Test.** `a_key_that_s3_does_not_take_for_reading_fails_the_job_at_once`. The redirect has no test.

**Cost.** One more request for each object that is checked. Workers with a wrong endpoint, or with no key at all, still look as
if S3 were down: the status gives the error at once, and the job fails after `--input-timeout`.
