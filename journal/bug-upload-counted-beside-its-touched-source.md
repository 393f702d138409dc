# An upload was counted twice beside its source after a `touch`

**How it showed.** After `data put d x; touch x`, `run wordcount data:d x` doubled its counts, with status 0. So did a hard link to the touched file.

**Cause.** An upload was [known by its source's inode and time of writing](bug-upload-counted-beside-its-source.md). A new time was taken for new content.

**Fix.** An upload is also one with a file that has its inode, time of birth and hash. The leader checks that for uploads and adopted files. It has no hash of a
file that is given by its path, so the client checks those before it submits: it lists the job's data sets, and hashes a file that has the length, inode and time of birth
of one of theirs, but another time of writing. An inode that was used again has another time of birth, and a file that was given other content has another hash, so both are still two.

**Test.** `an_upload_is_still_the_file_that_it_was_read_from_after_a_touch`. For the other side there are
`a_touched_source_is_its_upload_but_an_inode_that_was_used_again_is_not` and `an_upload_is_the_file_that_it_was_read_from_until_that_is_written_again`.

**Attacked.** An independent check gave the source through a link, after a `chmod`, a `touch` and a rename. The job was
refused. Once other bytes were written to that file, it was taken.

**Cost.** A job that has both paths and data sets makes one more request for each data set, and its client reads each such suspect file once. A file that was
written again in place with the very same bytes counts as touched. No message or stored type has changed.

**Left.** A touched source is still missed if its file system gives no time of birth, since it cannot be told from an equal file in a reused inode, and if it is adopted with
`--trust-copies`, which takes no hash. A path is not checked by an earlier client, nor against an upload that joins the data set between the check and the submission.
