# One bad machine used up all tries

**How it showed.** Executors crashed on one worker of six, and the job failed and blamed its input.

**Cause.** A split went back to the worker that its failure had left idle, and failures were counted wherever they
happened.

**Fix.** Tries are counted by machine (`job/blame.rs`). A task is out of them after four failures on four machines, or
on all that there are. A failed split is started at once on the machine that has failed it least, a partition avoids
every machine on which it failed, and the worker gets no split of that job for 1 to 16 s.

**Test.** `machines_whose_tasks_all_fail_cost_only_time`, in the simulator.

**Attacked.** An independent check aborted the executors of three of five workers every 0.2 s, for the whole of a job with a mapper and a reducer, and
changed the leader after 4 s. The leaders logged 25 failed tasks, and the job committed the right output in 17 s.

**Cost.** A split that crashes may be read remotely, and a reduce that always fails is tried five times.
