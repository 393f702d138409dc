# A finished wave could be lost with the leader

**Found by** `make test` in a fresh clone.

**How it showed.** `stages::nor_does_a_leader_that_is_lost_after_it` failed now and then: a new leader kept none of the finished parts.

**Cause.** A job under 30 s old began its checkpoint only when it lost a worker. Its finished waves then lacked copies, and were skipped. Writing sooner after the loss would only narrow the gap, since the leader may die before it hears of the worker.

**Fix.** Every job in several stages logs each wave as it finishes, and its status calls a wave finished only once the log has it. The rule for young jobs is gone.

That was not enough: 2 of 50 runs on a busy machine still kept no parts. After a loss a wave's sources get new names, and a logged wave was not brought up to date while it lacked a copy. Now it is.

**Test.** That test. In 5 of those 50 runs the second wave ended together with the job, so that no leader could be lost in time. Such a run must still be right, and is then repeated.

**Cost.** One more entry in the log for each wave of a short job.
