# Retired workers counted towards --expect-workers

**How it showed.** With one of three workers drained and gone, a first night committed without the files of its replacement, which was still starting.

**Cause.** The workers that never joined were counted before the retired names were taken out.

**Fix.** They are counted afterwards, for lazy and eager adoptions alike.

**Test.** `a_retired_worker_is_not_one_of_those_that_are_expected`.

**Attacked.** An independent check drained and stopped a worker and changed the leader. `data adopt` and `data add --adopt` were refused for the
worker that had never joined, and `--allow-absent` counted it. But a drained worker that **still ran** was taken for an expected one, and its
replacement's file was left out. That has [a page of its own](drained-worker-stands-in-for-its-replacement.md).

**Cost.** Whoever retires a worker for good must lower `--expect-workers`.
