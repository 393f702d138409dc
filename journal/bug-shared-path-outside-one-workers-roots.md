# A shared path outside one worker's roots failed the job

**How it showed.** One worker had a folder among its roots, and two had not. A job over a file in it failed at once with "outside this worker's roots".

**Cause.** That refusal was `Fatal`, as if it were the job's fault, though roots are a setting of each worker. It had been mended only for [adopted copies](bug-copy-outside-the-roots-fails-a-job.md).

**Fix.** It is now `OutsideRoots`, for files and for objects on S3, and is handled like a missing mount: that worker pauses, and all are asked to check the file. The job fails at once if all
refuse. No time is allowed for late mounts, since those change no roots, and no number of refusals short of all is enough. What a worker may open is unchanged. A path that is not shared
with the user, and a worker's own files, are refused as before.

**Test.** `a_shared_path_fails_its_job_only_if_it_is_outside_the_roots_of_all_workers`, and `a_path_outside_the_roots_fails_a_job_at_once_unless_some_worker_has_it_under_a_root` in `sim`.
`a_job_reads_under_the_roots_but_never_the_workers_own_files` now expects the new kind of failure for its two paths outside the roots, and is otherwise as it was.

**Cost.** The refusal takes one more round of messages. It waits while a worker has only just left, or half of them are away, since those may be the ones that can read the file. Protocol 5 has one more
kind of failure.

**Left.** A worker that refuses one of a job's files pauses for all of them, so such a job is slower than it need be.
