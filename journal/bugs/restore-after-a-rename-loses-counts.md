# A restore after a rename or a recount lost everybody's counts

**How it showed.** An independent test of restores found it. After the backup, one job ran without the sheet or with `--reuse none`. Then one file was dropped. The restored store had no files, and the archived samples could not be counted.

**Cause.** That job gave every file a new member, and the backup's batch was unlinked with the dropped file's lanes. A restored store took in only batches with members that it knew by number. Appended and renamed batches had no label at all.

**Fix.** Every batch of a cluster has a label, and the ledger's blob names each member's file. A member that is found takes the place of its file's lost one, and the next night judges it like any other. It costs about 9 bytes for each member in each range, and 20 more in the ledger. A batch that version 8 wrote names no files, so it helps only once it has been rewritten.

**Test.** The three `counts_outlast_a_restore_*` tests.
