# A file that all workers had in place of the client's was counted

**How it showed.** The client had `new` at a path, and every worker had `old` there, with the same length and time of writing. The job counted `old`, with status 0.
The same happened if the only worker with the client's files was down, or had not yet come back to a new leader.

**Cause.** The [referee](whole-files-of-two-versions.md) shows that the workers agree with each other. Nothing read the client's file.

**Fix.** The leader notes for each file whether its runs have agreed with a witness that has the listed inode and `ctime`. The referee hashes every other file. The job's
status then asks its owner for those, and a waiting client hashes them, provided that it has the very files that were listed. The job commits only when
all hashes are equal (`coordinator/src/job/input/originals.rs` and `client/src/originals.rs`). A worker that comes meanwhile with the client's files is made the referee, and no client is needed.

The job fails if a hash differs, if its owner's client has been saying for ten seconds that it lacks a file and no other is at work, or after `--input-timeout` without any client. Nothing
of this is stored. A new leader asks again, and the client remembers its hashes.

**Test.** In `own_copies`: `a_file_that_all_workers_have_in_place_of_the_clients_is_not_counted`, and for sound use
`a_job_of_equal_copies_waits_for_the_clients_hashes_also_under_a_new_leader` and `a_worker_that_comes_late_with_the_clients_files_vouches_in_its_place`.

**Cost.** None if any worker sees the client's very files. Otherwise the referee and then the client each read those files once more, on one thread, in every job. If the client's
are on a network mount, that read takes no slot. Such a job also needs its client: after `sluice submit`, a `sluice wait` on the same machine must come within
`--input-timeout` of the end of mapping, and the status says so. That holds too for a mount that numbers inodes differently on each machine, for a file
whose `ctime` has moved while its job was queued, and for a client of an earlier build of version 5, which does not answer. A data set has neither cost. Version 5 has one more request, and one more field in a status.

**Clients of version 4** were at first left out, because they list no inode, and their jobs could still count another file. But they do list the `ctime`, which no program can set. A worker's file
with that `ctime`, length and time of writing now passes for the client's, and any other needs the client's hash. Only a client of this release can give that, with `sluice wait` on the
machine that submitted the job. So an old client's job on copies, or one that was queued before the upgrade, fails after `--input-timeout` without that. One whose files a worker sees is not affected. The tests are
`a_job_of_a_client_of_version_4_counts_no_other_file_than_the_clients`, which was expected to fail before, `a_job_of_a_client_of_version_4_needs_no_hash_of_a_file_that_a_worker_has` and
`a_new_client_can_vouch_for_the_copies_in_a_job_of_a_client_of_version_4`.

**Left.** `a_job_of_equal_copies_commits_without_its_client` is expected to fail, since only the client can tell that job from one whose copies differ from the client's.

In an independent check, a real client of version 4 counted two files that the workers saw too, and its job committed without a hash.

An independent attempt to break this used 600 files, and a client that was killed and started again, one that was paused, the Python client, and another analyst's. It found only that
[a wait on another machine failed the job](wait-elsewhere-fails-the-job.md).
