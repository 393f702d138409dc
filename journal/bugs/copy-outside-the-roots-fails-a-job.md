# One worker's unusable copy failed a job, though another had a good one

**How it showed.** A worker came back with another `--root`. Every job on an adopted file of which it had had a copy failed at once. So they did when a folder, or a link that
left the roots, had taken the place of one copy.

**Cause.** Those errors are the job's own for a path that a user gives, and were taken so for a copy that the catalog names.

**Fix.** For a copy that has a hash or is to get one, they count against that copy, like other content. If no copy is left, the job fails with the same message.

**Test.** `a_copy_that_is_no_longer_a_file_under_a_root_is_a_lost_one`.

**Cost.** None.

**Left.** A link out of what is shared with an analyst still fails her job. A path on shared storage [was mended later](shared-path-outside-one-workers-roots.md).
