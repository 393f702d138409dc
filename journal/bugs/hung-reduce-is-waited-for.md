# A reduce that hung was waited for, though others could have done it

**How it showed.** In the simulator, a reducer's tasks hung while its syncs still worked, in a job without a base. The job waited for two minutes at least,
and for four times its own age.

**Cause.** Only the timeout of tasks noticed it. That grows with the job, so that no task is repeated without end.

**Fix.** A reduce of which no progress has been reported for 15 s is tried on another worker too, as one on a base is. This happens once for each
partition, and the first result is used. A worker whose tasks get on says so within 10 s, so a reduce that is merely long stays where it is. At first workers reported every 20 s, and
the wait was 50 s. They now report every 5 s. Giving up a base costs far more than a second try, so that still takes 50 s.

**Test.** `a_reduce_that_hangs_is_soon_tried_elsewhere_though_its_disk_still_syncs` and `a_reduce_that_hangs_is_tried_elsewhere_as_soon_as_a_map` in `sim`.

**Cost.** A reducer that sleeps for 15 s may be run twice, and its segments then cross the switch again.

**Left.** If a mapper's segments are out of reach, the timeout still applies. A second try that hangs too [is now replaced as well](second-tries-are-raced-too-late.md).

With real processes and the wait of 50 s, a `stream` reducer that slept was replaced after about a minute, once [another bug](watching-counts-as-progress.md) was fixed.
