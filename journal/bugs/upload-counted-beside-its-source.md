# An uploaded file was counted twice beside the file that it came from

**How it showed.** After `data put cohort a.sam`, a `data add` of a hard or symbolic link to that file doubled its depths, with status 0. So did the data set
beside the file's own path, and beside an adoption of it under another name or with `--trust-copies`. Reading the rule also showed that it missed a file which
two data sets had adopted under two names, each from another worker.

**Cause.** The catalog knew nothing of where an upload came from, so only an equal name and hash gave it away. Paths were compared only on one machine.

**Fix.** The client sends each file's device, inode, time of birth and time of writing, and the catalog keeps them among the file's `ids`. An upload is one
with any file that agrees in these and in its length, unless their hashes differ. A copy, and a file that has been written since, are still two. One path and one hash on
two workers are now one file, as one name and one hash are.

**Test.** `an_upload_is_the_file_that_it_was_read_from_until_that_is_written_again` and
`files_are_one_by_their_place_and_never_by_their_content_or_inode_number_alone`.

**Cost.** An upload has one more field in version 5, and about 35 bytes more in the catalog for each file. No stored type has changed.

**Left.** The job is refused, and not the `data add`. A source that was touched in between, and an upload of an earlier build, have
[a page of their own](upload-counted-beside-its-touched-source.md).

An independent attempt to break this gave four files in turn one inode, length and time of writing, repeated uploads from other copies under one token, and mixed
empty files. None was refused.
