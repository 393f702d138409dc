# Workers could not rejoin after mapping a file of many samples

**How it showed.** With a sound BAM file of 5,000 samples in 1,500 splits, a leader that paused for 15 s never got its workers
back.

**Cause.** Each split of each map output repeated all the names, and the hello, which lists them all, passed 64 MiB.

**Fix.** A map output names each label once for a file. A hello of over 8 MiB is sent in pages, so a worker can join whatever it
holds. If what it holds for jobs takes over 48 MiB to describe, it first drops the largest of them, as a restart would: the
leader reads a hello in one step, and that work can be done again. The cost is that such a job is mapped again on that worker
after a change of leader.

**Test.** `a_map_output_names_each_label_once_for_a_file`,
`a_job_that_is_too_large_to_describe_is_dropped_and_the_others_are_kept` and `a_worker_joins_whatever_it_holds`.
