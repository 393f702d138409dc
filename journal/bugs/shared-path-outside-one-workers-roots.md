# A shared path outside one worker's roots failed the job

**How it showed.** One worker had a folder among its roots, and two had not. A job over a file in it failed at once with "outside this worker's roots".

**Cause.** That refusal was `Fatal`, as if it were the job's fault, though roots are a setting of each worker. It had been mended only for [adopted copies](copy-outside-the-roots-fails-a-job.md).

**Fix.** It is now `OutsideRoots`, for files and for objects on S3, and is handled like a missing mount: that worker pauses, and all are asked to check the file. The job fails at once if all
refuse. No time is allowed for late mounts, since those change no roots, and no number of refusals short of all is enough. What a worker may open is unchanged. A path that is not shared
with the user, and a worker's own files, are refused as before.

**Test.** `a_shared_path_fails_its_job_only_if_it_is_outside_the_roots_of_all_workers`, and `a_path_outside_the_roots_fails_a_job_at_once_unless_some_worker_has_it_under_a_root` in `sim`.
`a_job_reads_under_the_roots_but_never_the_workers_own_files` now expects the new kind of failure for its two paths outside the roots, and is otherwise as it was.

**Cost.** The refusal takes one more round of messages. It [waits while any worker is away](job-fails-while-its-root-is-away.md), since that may be the one that can read the file. Protocol 5 has one more
kind of failure.

**An independent attempt to break the fix** found that a path which no worker has, or a link to it, still fails at once. But input that was spread over the roots of different workers
hardly moved. All workers take the next piece of one list, and each paused for up to 16 s whenever that was another's. With 500 files in two folders, a simulated job gave up after its
half hour. A worker now passes over the folders in which it has met such a file, for as long as there is other input, and that job takes 18 to 34 s.
`workers_with_different_roots_do_not_keep_pausing_at_each_others_files` shows it.

**Left.** A worker still pauses once for each folder that is outside its roots, so a job over many such folders is slow. On three workers, one small file in each of 200 folders took 63 s, and 900 took 433 s.
Both jobs committed. That is no regression, since e0185c3 failed such a job at once. Nor does it touch adoptions: both builds adopted the 900 files in under 2 s, and counted that data set
in half a second. Nor does this help if a root, or a link, divides one folder's files between workers.
