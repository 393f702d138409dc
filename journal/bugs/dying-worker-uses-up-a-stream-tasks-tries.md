# A worker's death used up a try

**How it showed.** A worker's processes were killed, the youngest first, four times, and the job failed with status 137.

**Cause.** Only the death of an executor waited to see whether the worker was next, and not that of a program which it
ran.

**Fix.** The leader forgets a task's failure if its worker leaves within five seconds, whatever the failure was.

**Test.** `a_task_that_is_killed_just_before_its_worker_loses_no_try`, in the simulator.

**Attacked.** An independent check killed the processes of a reducer, the youngest first and 50 ms apart, and their worker half a second later. It did
so six times to one job on two workers with SIGTERM, and six times to another with SIGKILL. Both committed the right output.

**Cost.** None.
