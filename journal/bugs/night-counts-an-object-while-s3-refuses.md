# A night counted a replaced object while S3 refused

**Found by** an independent test of cohorts.

**How it showed.** S3 answered 403 or 503, and the night committed the old counts with a warning.

**Cause.** Three readers' errors only made the files unchecked.

**Fix.** S3's errors are retried, and then fail the night. A second and a third request [tell an archived object from a refused key](../an-error-is-not-an-answer.md).

**Test.** `a_night_fails_while_s3_rejects_the_key_or_is_overloaded`, `an_archived_object_stops_no_night_and_its_owner_is_asked_only_if_s3_will_not_tell`.
