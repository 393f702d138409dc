# A client's dead route stopped the scheduler

**Found by** a review of the fix for routes that were tried for ever.

**How it showed.** A client that was cut off from a worker downloaded and uploaded at once. The leader panicked within seconds, and so did the next.

**Cause.** A tick lists the overdue transfers and then retries each. The first retry found the route dead, and ended the others.

**Fix.** The tick passes over transfers that have ended.

**Test.** `tries_in_both_directions_of_a_dead_route_may_be_overdue_together`.
