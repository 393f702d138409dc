# A wait through the dashboard's link failed after two seconds

**How it showed.** An independent tester of the clients asked for `?wait_s=4` through the link of `sluice dashboard`, and got 503 from a sound cluster.

**Cause.** The link gives the leader two seconds for any request, and passed the wait on to it.

**Fix.** The link does the waiting, and looks at the job four times a second. Other requests are served in between.

**Test.** `the_link_waits_for_a_job_for_longer_than_it_waits_for_a_leader`.

**Attack.** Another independent tester held 150 waits at once. All ended with the job, and other requests took 5 ms or less.

**Cost.** Such a wait can end a quarter of a second after its job.
