# An upload was counted twice beside its source after a `touch`

**How it showed.** After `data put d x; touch x`, `run wordcount data:d x` doubled its counts, with status 0. So did a hard link to the touched file.

**Cause.** An upload was [known by its source's inode and time of writing](upload-counted-beside-its-source.md). A new time was taken for new content.

**Fix.** An upload is also one with a file that has its inode, time of birth and hash. The leader checks that for uploads and adopted files. It has no hash of a
file that is given by its path, so the client checks those before it submits: it lists the job's data sets, and hashes a file that has the length, inode and time of birth
of one of theirs, but another time of writing. An inode that was used again has another time of birth, and a file that was given other content has another hash, so both are still two.

**Test.** `an_upload_is_still_the_file_that_it_was_read_from_after_a_touch`. For the other side there are
`a_touched_source_is_its_upload_but_an_inode_that_was_used_again_is_not` and `an_upload_is_the_file_that_it_was_read_from_until_that_is_written_again`.

**Attacked.** An independent check gave the source through a link, after a `chmod`, a `touch` and a rename. The job was
refused. Once other bytes were written to that file, it was taken.

**Cost.** A job that has both paths and data sets makes one more request for each data set, and its client reads each such suspect file once. A file that was
written again in place with the very same bytes counts as touched. No message or stored type has changed.

**A second fix.** That rule needed a time of birth, a hash and a recorded source, and counted the file twice if any was missing: after `--trust-copies`, on a file
system without times of birth, and for an upload of version 4. The doubt now goes the other way. An upload and a file with its length and its source's inode number are one unless
a time of birth or a hash tells them apart (`check_sources`, and the client for paths). If version 4 has listed either, so that an inode is missing, an equal hash is enough, and
without a hash an equal last part of the name. The tests are `an_upload_is_refused_beside_a_file_that_no_hash_or_time_of_birth_tells_from_its_source`,
`an_upload_is_refused_beside_its_source_if_an_earlier_release_has_listed_either`, `a_touched_source_without_a_time_of_birth_is_not_counted_beside_its_upload` and
`an_upload_of_version_4_is_not_counted_beside_its_source`. The older test of a reused inode took an upload without a time of birth for another file, which was the bug. It now asks for a refusal.

That refuses some sound jobs, with advice that works: an upload of version 4 beside an equal copy, an equal file in a reused inode that has no time of birth, and a source that was rewritten to the
same length and adopted with `--trust-copies`. For each job, a client hashes every file that it names and that has the length of an upload of version 4.

**A third fix.** An independent attempt to break this added the upload to its data set between the client's check and the submission. The job counted the file twice, with status 0. The client now checks again once the job
is accepted. If it finds such a file then, it cancels the job, and fails with an error that names it. That costs one more request for each data set of a job that has paths too, and no file is hashed twice. The test is
`an_upload_that_comes_just_before_a_submission_is_not_counted_beside_its_touched_source`. A client that dies just then, or finds no leader for its whole `--timeout`, does not make the second check, and the job goes on.
`an_upload_is_not_counted_beside_its_touched_source_although_the_client_dies` shows that, and is expected to fail.

An independent attempt to break the third fix found its other side. The second check sees a data set as it is, and the job as it was when accepted. So an upload that comes in between the two makes the client
cancel a sound job and exit with 1. `an_upload_that_comes_just_after_a_submission_does_not_cancel_it` is expected to fail. A job that a repeat with its token has found is open to the same race. Without such an edit the
repeat found its job and left it alone. The fix stays, since the old bug was a wrong answer. To mend both, the leader would have to refuse a submission whose data sets have changed since the client's check, which needs
a new message and was not built.

**Left.** Version 4 kept nothing of an upload but its name, length and hash. Its catalog after `ln a b; data put d a b` is therefore the same as after `cp a b; data put d a b`, and the
sources may be long gone. Any rule gives both one answer, and the second is a sound data set that must still be counted after the upgrade.
`two_uploads_that_an_earlier_release_made_of_one_file_are_one` is expected to fail. The same holds if version 4 has listed one side, and the source has another name and no hash, since only the lengths are left to compare.
The refusal of an equal copy is the other side of that doubt, and `an_upload_of_an_earlier_release_and_an_equal_copy_are_two` is expected to fail.
