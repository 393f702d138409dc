# Trying the operator's commands

Draining, changing slots, retention, the queue and the shares were first run end to end in `lab/tests/operating.rs`.
Two of its nine tests failed.

**`drained` was said too early.** It looked at blobs alone, so a worker with the only copy of an adopted file was
declared safe to switch off. Copying such files would make Sluice the keeper of data that it promises to leave where
it lies. The worker now stays `draining` until another holder is up, or the data set is removed.

**One analyst could starve another in the queue.** A free place went to whoever had fewest running jobs, and in a tie to
the highest priority, whoever's it was. With one place, every choice is a tie: Ada's three jobs all ran before Bob's two.
A tie now goes to the analyst who was served longest ago, and they alternate.

**Shares of the switch are equal only while both can use them.** With three like jobs of Ada's against two of Bob's, on 8 workers
and 2 slots, his second should end at 7.5 s and hers at 9.4. In three runs on a busy machine it ended at 8.6 to 9.5 s, and her
first at 9.2 to 10.6; in one run of the test, hers came before his. The likely reason is that a slot does not idle for an
analyst whose ports are busy, and he gets no credit for it. The test was given six jobs of Ada's, and
[a review](review.md) later added the credit.
