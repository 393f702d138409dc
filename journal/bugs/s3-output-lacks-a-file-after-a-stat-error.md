# One failed `stat` published an output on S3 without one of its files

**How it showed.** An independent tester of the clients found it. One look at a finished file in the temporary folder failed with `EIO`. The output appeared on S3 without that part,
with `_SUCCESS` and status 0.

**Cause.** The files to upload were chosen with `Path::is_file`, which takes an error for "no". So were those to mark in a folder, where such a file would later have been taken for a user's own.

**Fix.** Both pass the error on, so that nothing is published.

**Test.** `a_file_that_cannot_be_looked_at_is_not_left_out_of_an_output` in `end_to_end`.

**Attack.** Another independent tester injected errors into 538 deliveries to S3. None had status 0 or `_SUCCESS` with a file missing.

**Cost.** Such an error fails the delivery, which must be repeated.
