# The threads that render grew with the square of the cores

**How it showed.** A worker with six threads had 36 that rendered. With 128 it would have asked for 16,384.

**Cause.** A worker runs a step for each of its threads. Since each step has an executor, each also had a full pool of its own.

**Fix.** A step gets twice the worker's threads, divided by the steps that are running or waiting when it begins. A lone step has them
all, as before. Steps that arrive one by one are the worst case, and have about 1,200 on 128 cores.

**Test.** `renderings_that_run_side_by_side_share_the_threads`.

**Cost.** A step that began among many keeps its few threads when the others have ended. That was not measured.

An independent reader went through the fix and ran its test on an overloaded machine, and found no fault.
