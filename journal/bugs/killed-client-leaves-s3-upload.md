# A killed client's uploads stayed on S3 for ever

**How it showed.** The rows of a cancelled job stayed in unfinished uploads, even after the next delivery to that
prefix.

**Cause.** Only the client knew the uploads' ids.

**Fix.** It records them in its scratch folder before any chunk is written. The next delivery that wins the prefix
aborts them, and removes that folder.

**Test.** `overwrite_replaces_only_delivered_objects_and_a_winner_clears_up`.

**Cost.** One write for each round of uploads.

That left the upload of a client that was killed between beginning and recording it, or whose request was not answered. Only the store knows its id. So the client now
writes the names before it begins, and the winner lists the uploads of each name that has no full record, with a presigned request, since our S3 library cannot. It aborts those that have no chunk, and the trial
upload with which a command tests its rights. To abort all uploads under the prefix would have hit a user's own. The tests are `the_winner_aborts_uploads_that_were_never_recorded_and_none_of_a_users`,
`the_upload_of_a_delivery_that_failed_to_learn_its_id_is_aborted_by_the_next` and `a_delivery_whose_answers_are_lost_succeeds_and_leaves_no_upload`. It costs another write for each round, and a listing for each delivery.

**Left.** A user who may not list uploads cannot find these. An upload of her own is aborted if it has one of those very names and no chunk yet; her tool then fails, and nothing that was confirmed is lost.

An independent attempt to break this killed a client after each of its writes. The next delivery left no upload if it could list them, and succeeded if it could not.
