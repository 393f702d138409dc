# A wrong path was waited for, if the job had several files

**How it showed.** An independent check gave four workers three files that none of them could see. The job waited, where the
release before failed it within a second. This bug came with the fix for [late mounts](late-mount-on-two-workers.md).

**Cause.** A path counts as wrong once every worker has been refused the same file. But each worker paused after its refusal,
and was then given the same file as before, so they never met on one.

**Fix.** When a file that nobody has read is refused, all other workers are asked to check that very file.

**Test.** `a_wrong_path_fails_a_job_at_once_however_many_files_it_has` in `sim`.

**Cost.** One check on each worker, after such a refusal.
