# Retired workers counted towards --expect-workers

**How it showed.** With one of three workers drained and gone, a first night committed without the files of its replacement, which was still starting.

**Cause.** The workers that never joined were counted before the retired names were taken out.

**Fix.** They are counted afterwards, for lazy and eager adoptions alike.

**Test.** `a_retired_worker_is_not_one_of_those_that_are_expected`.

**Cost.** Whoever retires a worker for good must lower `--expect-workers`.
