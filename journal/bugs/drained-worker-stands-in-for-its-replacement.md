# A drained worker that still runs stands in for its replacement

**How it showed.** With `--expect-workers 3`, one of three workers was drained but not yet switched off, and its replacement started 10 s after a
first night. The job committed without the replacement's file, with status 0, and did not say that a worker was missing.

**Cause.** [The first fix](lazy-adoption-counts-retired-workers.md) takes a drained worker out of the count only once it is down.

**A first fix** was built and undone. It left out of the count every worker that had answered and had been told to drain. With real processes the job
then waited for the replacement, and counted its file. But it also held up sound jobs, in 6 of the first 300 seeds of the simulator's first nights.
There an operator drains a worker that keeps running and gets no replacement. Every first night would have waited, and then failed, from the start of
any drain, although all workers had answered, until the schedulers were restarted with a lower `--expect-workers`.

**Fix.** Such a worker is again left out of the count, and its replacement is an absent worker. `data adopt` of a whole folder is refused, as it would be once
the drained worker is switched off. A first night waits, and its status says for whom. But if it lacks only such replacements, it does not fail. Two minutes after its last
listing, or after `--input-timeout` if that is less, it goes on, and the data set and its jobs name the replacement in a warning. The simulator is unchanged.
It gives a job ten minutes once the faults have ended, which rules out a wait for the default `--input-timeout` of half an hour.

**Test.** `a_drained_worker_that_still_runs_does_not_stand_in_for_its_replacement` and `a_first_night_names_a_replacement_that_never_comes_and_does_not_fail`.

**Attack.** An independent tester tried named files, `--allow-absent`, an undrain, and a replacement that joined after all schedulers had restarted. Its file was counted.
During such a drain, a mistyped name is reported late, or with status 3. The new test gave the leader only 1 s to refuse, which a busy machine can spoil.
It now gives it 5 s, and an independent check found it as strict.

**Cost.** During a drain that leaves fewer than `--expect-workers`, `data adopt` needs the names of its files or `--allow-absent`, and a first night cannot commit in its first two minutes.

**Left.** A first night does without a replacement that comes later, although it says so. `known-issues/drained-worker-stands-in-for-its-replacement` now shows that, and is expected to fail.
The leader has never heard of the replacement, so it sees the same whether or not one is coming: three workers that are expected, three that have
answered, and one of them drained. To wait to the end is the fix that was undone. Only the operator knows that a fourth machine is coming, and can say so by stopping the
drained worker, by starting the replacement once beforehand, or by raising `--expect-workers`.
