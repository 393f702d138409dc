# A wrong guess was counted at each return of its worker

**How it showed.** After a few pauses of one worker, a job failed with "the records do not join up". The file was sound.

**Cause.** The worker offered the discarded result at every return, and the leader took it. The same counter also
counted crashes.

**Fix.** A returning result that contradicts a known start is refused, and crashes have their own count.

**Test.** `a_wrong_guess_that_returns_with_its_worker_is_not_counted_again`, in the simulator.

**Attacked.** An independent check let a job guess wrong on a BAM whose tags look like reads. It then cut the only worker off three times for 5 s and
restarted the leader three times, in turn, so that new leaders were offered its results too. The job committed the right counts once a second worker
was started.

**Cost.** None.
