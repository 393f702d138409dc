# A drained worker that still runs stands in for its replacement

**How it showed.** With `--expect-workers 3`, one of three workers was drained but not yet switched off, and its replacement started 10 s after a
first night. The job committed without the replacement's file, with status 0, and did not say that a worker was missing.

**Cause.** [The first fix](bug-lazy-adoption-counts-retired-workers.md) takes a drained worker out of the count only once it is down.

**Fix.** One was built and undone. It left out of the count every worker that had answered and had been told to drain. With real processes the job
then waited for the replacement, and counted its file. But it also held up sound jobs, in 6 of the first 300 seeds of the simulator's first nights.
There an operator drains a worker that keeps running and gets no replacement. Every first night would have waited, and then failed, from the start of
any drain, although all workers had answered, until the schedulers were restarted with a lower `--expect-workers`.

**Test.** `known-issues/drained-worker-stands-in-for-its-replacement` is expected to fail. It passed with the fix that was undone.

**Left.** The leader has never heard of the replacement, so it sees the same in both situations: three workers that are expected, three that have
answered, and one of them drained. Any rule treats both alike. Only the operator knows that a fourth machine is coming, and can say so by stopping the
drained worker, by starting the replacement once beforehand, or by raising `--expect-workers`.
