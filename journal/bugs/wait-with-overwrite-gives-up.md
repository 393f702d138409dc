# `wait --overwrite` gave up in an outage

**How it showed.** An independent tester of the clients found that `wait -o DIR --overwrite` ended with status 3 if it began while there was no leader.

**Cause.** It first asks whether the folder holds input, and that question had the usual `--timeout`.

**Fix.** The question has no limit, like the rest of the wait.

**Test.** `a_wait_that_overwrites_outlasts_an_outage`.

**Attack.** Another independent tester paused the leader. The wait outlasted that, said so, and heeded Ctrl-C.

**Cost.** None.
