# `wait` gave up on an S3 that was down when it started

**Found by.** An independent test of [the wait in an outage](short-s3-outage-fails-a-delivery.md).

**How it showed.** `sluice wait 1 -o s3://...` failed at once, though the wait for an accepted job is promised to outlast outages.

**Cause.** A store that has never answered was taken for a wrong address.

**Fix.** `wait` waits for it all the same, and says so. A missing key still fails at once. `run` has submitted nothing by then and `fetch` waits for no job, so they still report what is most likely a mistake.

**Test.** `wait_outlasts_an_outage_that_has_begun_before_it` and `wait_does_not_take_the_lack_of_a_key_for_an_outage`.

**Cost.** With a wrong endpoint, `wait` goes on for 30 minutes unless it is interrupted.
