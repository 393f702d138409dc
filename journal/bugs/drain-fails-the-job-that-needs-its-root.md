# A drain fails the running job whose file only that worker can read

**How it showed.** An independent tester of the operator's tools found it. A job read a path under a root that only one worker has, and that worker was drained.
The job got no further, and failed after `--input-timeout` as for a wrong path. Nothing is lost.

**Cause.** A draining worker maps nothing, even if no other can read the file.

**Fix.** A draining worker does what no other can. It is asked to check each file that some worker has failed to read and that no staying one is known to read, and it maps while it has such a file.
It also takes all tasks of a job that none of the others can run, which failed in the same way. Making it schedulable again for that time would have been shorter, but would have given it other jobs' work and new copies too.

**Tests.** `a_draining_worker_maps_the_file_that_only_it_has_under_a_root` and `a_draining_worker_runs_the_job_that_no_other_may`.
