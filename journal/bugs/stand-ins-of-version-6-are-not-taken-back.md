# Stand-ins of version 6 are not taken back

**Found by** an independent test of the upgrade, and by a review.

**How it showed.** A backup names such a stand-in, and only its successors are left. Or the last copy is such a stand-in in a trash. Jobs fail for lack of the file.

**Cause.** Their ids do not follow from their content, and the catalog has one id for each content.

**Fix.** None yet. The catalog must exchange an id that has no holder for one that has.

**Test.** `a_backup_with_a_stand_in_of_version_6_takes_back_its_successors`, which is expected to fail.
