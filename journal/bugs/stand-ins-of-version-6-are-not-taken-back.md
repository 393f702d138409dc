# Stand-ins of version 6 are not taken back

**Found by** an independent test of the upgrade, and by a review.

**How it showed.** A backup names such a stand-in, and only its successors are left. Or the last copy is such a stand-in in a trash. Jobs fail for lack of the file.

**Cause.** Their ids do not follow from their content, and the catalog has one id for each content.

**Fix.** The leader groups the stand-ins that its catalog lacks by their content, and asks a holder for the hash if the log does not tell it. That also takes back one which version 6 made after the restored backup.
If the catalog's own blob cannot be read or made again, it is exchanged for one that can, and is set aside.

To rename the old blobs when a worker starts would have been simpler. But a blob's id is part of its checksum, so each file would have to be written to, and it may be a last copy.

**Test.** `a_backup_with_a_stand_in_of_version_6_takes_back_its_successors` and `a_stand_in_of_version_6_comes_back_from_the_trash` in `sim`, and `a_backup_of_version_6_takes_back_a_stand_in_that_was_made_after_it`.

**Cost.** One question for each such blob in each term.
