# A replacement was shown as up before it had caught up

**Found by** a run of the tests on a busy machine.

**How it showed.** A test replaced three schedulers in turn, and waited for `sluice nodes` each time. It stopped the third before the second had a log, which left no quorum.

**Cause.** The new process inherited the time at which its predecessor had last taken entries.

**Fix.** That time is forgotten with the predecessor.

**Test.** `first_year::workers_follow_schedulers_that_have_all_moved_until_they_are_given_others` showed it, but only in some runs. That test also failed when it read a file before the workers had written it, and in 7 of 50 runs it moved all three schedulers before the workers had heard of any. It now waits until they have stored each address.
