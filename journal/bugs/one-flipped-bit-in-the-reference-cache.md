# One flipped bit in a packed reference failed a job

**How it showed.** With twelve threads, the job "failed 4 times: the packed copy was damaged".

**Cause.** Each executor had the damaged file open and failed once, at the cost of a try.

**Fix.** The failure is `Damaged`, which is the machine's and costs no try.

**Test.** `a_job_keeps_its_reference_and_blames_the_machine_for_a_damaged_copy` and
`machines_whose_tasks_all_fail_cost_only_time`.

**Attacked.** An independent check damaged the packed reference on all four workers at once, before each of three jobs: by a flipped bit, by 64 KiB of
zeros, and by cutting it in half. Each job gave one machine's output within 3 s.

**Cost.** The worker maps nothing of that job for a second.
