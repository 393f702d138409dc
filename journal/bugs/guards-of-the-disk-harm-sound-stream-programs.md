# The guards against unseen refused writes can harm a sound stream program

**How it showed.** On a busy machine, a program with a timer of 1 ms called `posix_fallocate` for 2,100 MiB 3,000 times. In a pipeline no call failed. As a mapper, between
20 and 337 failed with `EINTR`. And a job without a cluster, on a small disk, failed after each of its four tries had been paused for 1.1 s.

**Cause.** Both come from [the fixes for refused writes](stream-write-refused-unseen.md). A call that seccomp holds can be interrupted by a signal that is handled
without `SA_RESTART`. A pause in which others could have filled the disk puts a try in doubt, and without a cluster that uses up one of the task's tries.

**Fix.** The interruption cannot be prevented while calls are held. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` alone did not help: in alternating runs 73, 47 and 278 calls
failed with it, and 99, 43 and 57 without. It covers only the time after the judge has woken. But an interruption can be seen, because the kernel numbers the held calls in turn,
including those that are withdrawn before anyone has looked. Sluice makes one held call of its own before the command and one after it. Unless it has let go as many calls as lie
between the two numbers, the try is in doubt and is made again. The flag is set too, so that a call which was let go is not interrupted after all.

The watch now notes whether a try was paused for over a second. Without a cluster, a doubt about such a try does not use up the task's four tries, whichever doubt it is, since
a pause also hides how many processes the machine had. These tries have a bound of their own, 1,000, for a command that stalls its machine each time.

**Test.** `a_try_is_made_again_if_a_signal_interrupts_a_held_allocation` and `pauses_use_up_no_tries_without_a_cluster`.

**Cost.** Each command starts two more threads, each for one call. A try is also made again if its call was restarted and came to no harm, as under `SA_RESTART`, because the two
look alike from outside. The manual does not promise that the numbers come in turn. On a kernel where they did not, every try would be in doubt, and no answer would be wrong.

**Left.** A program that is interrupted in every try now fails and says why, where it gave a wrong answer (`known-issues/signal-interrupts-a-held-fallocate`). Holding fewer calls
would bring back the short answer of any careless script, which was worse, and was not built. Before Linux 5.19 there is no such flag, and some later kernels are reported to
honour it imperfectly. There a signal that comes just as the call is let go can interrupt it unseen. No old kernel was tried, but with the flag withheld 3 jobs
of 172 gave the wrong answer, and none of 689 with it (`known-issues/old-kernel-interrupts-a-fallocate-unseen`). The kernel then tells Sluice that its answer was delivered. Nothing more
was built for that.

**An independent attempt** to break the fix found that [Sluice's own call could hang every job](stream-hangs-where-fallocate-is-refused.md). It also measured the cost, in 20 jobs
each at a load of about 45 on 32 cores. Under `SA_RESTART`, no job failed with one large call and a timer of 1 ms, or with 100 calls and a timer of 10 ms. With 100 calls and a timer of
1 ms, 11 failed. So did 2 of a Go program that made 100 calls while it collected garbage and started processes. All had passed before. The fix is kept, since a wrong answer is worse,
and a program that makes no large call is not affected: 4,500 ordinary commands gave the right answer, a third of them under constant short pauses and a third under a flood of signals.
So did six jobs of 500 commands each on a cluster whose workers were paused and whose executors were killed.
