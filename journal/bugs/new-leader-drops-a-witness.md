# A new leader dropped the answers of its candidates for referee

**How it showed.** An independent attempt to break the [referee](whole-files-of-two-versions.md) paused the schedulers in turn under jobs whose workers had copies of their
own. About half of these then stood for 30 s, "waiting to compare the input's copies".

**Cause.** The first run that a returning worker reports has all workers asked about its file. Their answers were ignored while the job was still hearing what the workers
had done. So each seemed to be stuck, and could not be the referee for as long as its session lasted. With no other worker, the job never ended.

**Fix.** Answers count until the job is over.

**Test.** `a_job_of_equal_copies_waits_for_the_clients_hashes_also_under_a_new_leader`.

**Cost.** None.

**Left.** Nothing that is known.
