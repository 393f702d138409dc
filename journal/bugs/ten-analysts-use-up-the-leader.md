# Ten analysts can use up the leader's time

**How it showed.** It follows from [the limits](../../docs/reference/limits.md). In a test in virtual time, ten analysts whose requests take half a second each leave the leader less than a tenth of a minute.

**Cause.** Each analyst has a token bucket for a tenth of the leader's time, and nothing bounds their sum.

**Fix.** None, and none was built. A bucket for all analysts together would not be enough. Each one's largest request is served in one step, whatever it costs, and their other messages have
separate buckets in the server. It would also let a few analysts have everybody's requests refused, unless it shared its time out fairly.

**Test.** `ten_analysts_leave_the_leader_some_time` is expected to fail. `one_analyst_gets_about_a_tenth_of_the_leaders_time` runs the same scene with one.

**Cost.** None.

**Left.** All of it. It takes ten credentials, or a cluster without any.
