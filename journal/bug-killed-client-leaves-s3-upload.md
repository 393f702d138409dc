# A killed client's uploads stayed on S3 for ever

**How it showed.** The rows of a cancelled job stayed in unfinished uploads, even after the next delivery to that
prefix.

**Cause.** Only the client knew the uploads' ids.

**Fix.** It records them in its scratch folder before any chunk is written. The next delivery that wins the prefix
aborts them, and removes that folder.

**Test.** `overwrite_replaces_only_delivered_objects_and_a_winner_clears_up`.

**Cost.** One write for each round of uploads. A client that is killed between beginning an upload and recording it
leaves an empty one.

`known-issues/killed-client-leaves-an-empty-s3-upload` shows the upload that was begun and not recorded. Only the store knows its id, and our S3 library cannot list uploads.
