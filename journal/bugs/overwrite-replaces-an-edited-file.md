# `--overwrite` replaced a delivered file that had been edited

**How it showed.** A user changed some bytes in the middle of a delivered part, and the next `run --overwrite` deleted her edit with status 0.
On S3 the same happened to an object that was written again with its metadata, as a tool that mounts a bucket may do.

**Cause.** A file's mark covered its name, its length and 64 KiB at each end. An object's mark covered only its name.

**Fix.** The mark of a file covers every byte. Its first half stands for the name and the length, so a stranger's file is refused without being
read. All commands and Python publish through the same code. A file with the name of the hidden list is no longer taken for Sluice's unless it holds
only marks. The checks now take time, so all but the last can be interrupted, and a folder that is exchanged back is checked too before it is deleted.
An object's metadata is fixed before its content is known, so on S3 `_SUCCESS` lists a hash of each object's name and ETag.

**Test.** `overwrite_spares_a_file_that_was_edited_in_the_middle_with_its_time_kept`, `a_file_that_is_edited_during_the_work_is_not_overwritten`,
`an_exchange_that_is_undone_loses_a_file_from_neither_folder` and `overwrite_spares_an_object_that_was_edited_with_its_metadata_kept`.

**Cost.** The client reads each file that it delivers to a folder once, and each that it replaces three times, on all of its cores. Marks of the
earlier form show too little, so those outputs must be removed by hand once. On S3 there is one more HEAD request for each object, and an output
whose ETags have changed, as by a copy to another bucket, is refused.

**Left.** Two gaps were closed later: [an edited object without a `_SUCCESS`](s3-edited-leftover-is-overwritten.md), and
[a write after the last check](overwrite-misses-a-late-write.md).

An independent review found no way round the marks. It made the refusal say that an earlier release's marks do not count, and made the ETags in `_SUCCESS` independent of their quotes.
