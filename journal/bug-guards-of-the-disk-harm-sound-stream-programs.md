# The guards against unseen refused writes can harm a sound stream program

**How it showed.** On a busy machine, a program with a timer of 1 ms called `posix_fallocate` for 2,100 MiB 3,000 times. In a pipeline no call failed. As a mapper, between
20 and 337 failed with `EINTR`. And a job without a cluster, on a small disk, failed after each of its four tries had been paused for 1.1 s.

**Cause.** Both come from [the fixes for refused writes](bug-stream-write-refused-unseen.md). A call that seccomp holds can be interrupted by a signal that is handled
without `SA_RESTART`. A pause in which others could have filled the disk puts a try in doubt, and without a cluster that uses up one of the task's tries.

**Fix.** None. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` was built and did not help: in alternating runs 73, 47 and 278 calls failed with it, and 99, 43 and 57 without. It
covers only the time after the judge has woken. Nothing was tried for the pauses, since tries without a bound would never end where the doubt has a lasting cause.

**Test.** `known-issues/signal-interrupts-a-held-fallocate` and `known-issues/pauses-use-up-a-local-stream-run`, which are expected to fail.

**Cost.** None.

**Left.** Both. The fixes are kept, because the bugs that they cure were worse: any careless script could give a short answer. The first of these needs a large call, such a
handler and a signal in that instant, and gives a wrong answer only if the program also overlooks the error. The second gives no answer and says why.
