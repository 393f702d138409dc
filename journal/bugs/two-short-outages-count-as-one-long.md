# Two short outages counted as one long one

**How it showed.** All workers restarted for a second, twice, and the job "gave up after 12s". In between its status
said that no worker had the input.

**Cause.** A job had one clock for all reasons to wait, and only work beyond its high-water mark stopped it.

**Fix.** Each need has its own clock (`job/waits.rs`), which stops when the need is met. A step that fails through no
fault of the job is a need until that step succeeds. The job gives up only at a further failure after the timeout, and
not while other workers are at its tasks. The status shows only a wait that holds the job up, and then no time to go.

**Test.** `a_wait_ends_with_its_cause_though_the_job_has_got_no_further`.

**Attacked.** An independent check froze both workers four times for 8 s, 5 s apart, under one split of 60 s and a timeout of 15 s. The status said
"waiting for a worker" during each pause and nothing between them, and the job committed the right output.

**Cost.** A job whose only holder of some input keeps coming and going waits for as long as that goes on.
That is what is promised: no death of a worker counts against a job, however often it happens, and the timeout is for input that has no living copy.
To add the absences up would bring this bug back.
