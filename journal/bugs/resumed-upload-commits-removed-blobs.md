# A resumed upload committed blobs that counted as removed

**How it showed.** An independent tester of the core found it by reading. A leader commits an upload and dies. The data set is removed, a backup
is taken, and the upload is repeated with its token and confirmed. After a restore from that backup its blobs are deleted, and not set aside.

**Cause.** The end of an upload was a second entry of the log. If that was lost, the next leader took the upload for unfinished, and resumed it
with its old ids, which the removal had recorded as garbage. Nothing was deleted while the data set was in the catalog.

**Fix.** The entry that brings an upload's files also ends the upload, so no leader can inherit one whose blobs have been in the catalog.

**Test.** `copies::an_upload_that_is_made_again_after_its_removal_outlasts_a_restore_from_in_between`, in the coordinator.

**Attack.** An independent tester killed the leader between a commit and the end of its upload, and then removed, backed up, uploaded again and restored. The earlier programs deleted the file, and these kept it.

**Cost.** Such a repeat sends its blocks again. No format has changed.
