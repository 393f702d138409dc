# The chunks of an upload to S3 differed in length

**How it showed.** It was seen by reading. S3 allows it, but some stores that imitate S3 refuse to complete such an upload.

**Cause.** Each part became whole chunks, of which the last took what was left.

**Fix.** A file is cut at multiples of one length. A part uploads the chunks that lie within it, and its two ends as
fragments. A second step, which needs no part, gathers the fragments of each chunk that lies across parts. So no part is
rendered twice. An upload that begins before the commit allows for twice its estimate, and beyond that is made afresh.

**Test.** `planned_chunks_tile_any_file_as_s3_wants` now demands one length, and
`parts_of_any_length_become_equal_chunks_with_their_bytes_in_order` checks the bytes.

**Cost.** Up to one chunk for each part, usually 5 MiB, is written to the bucket, read and written again. `UploadAs` has
two new variants. Workers still serve the old ones for clients of version 4.
