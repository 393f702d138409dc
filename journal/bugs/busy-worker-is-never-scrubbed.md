# A worker that was never idle was never scrubbed

**How it showed.** Damage that nobody read stayed unseen for ever on a busy worker. One that was often restarted checked
only its first blobs.

**Cause.** The scrub took a step only while no task, transfer or export ran, and each process began at the lowest id.

**Fix.** After giving way for 30 s, the scrub takes turns of 200 ms, and at most a fiftieth of the disk's time. A
process begins at a random blob.

**Test.** `a_worker_that_is_never_idle_is_scrubbed_once_the_scrub_has_given_way_for_long_enough`.

**Cost.** Up to 2% of a busy disk's time.
