# A wrong guess was counted at each return of its worker

**How it showed.** After a few pauses of one worker, a job failed with "the records do not join up". The file was sound.

**Cause.** The worker offered the discarded result at every return, and the leader took it. The same counter also
counted crashes.

**Fix.** A returning result that contradicts a known start is refused, and crashes have their own count.

**Test.** `a_wrong_guess_that_returns_with_its_worker_is_not_counted_again`, in the simulator.

**Cost.** None.
