# An erasure after a restore destroyed a readmitted person's night

**Found by** an independent record of clients' requests.

**How it showed.** A person was withdrawn before a backup, and readmitted after it. Under that backup her last output was removed, and the newer backup's night was lost.

**Cause.** Her file had got its old member back. The restored log knew only of the withdrawal, and erased that member for good.

**Fix.** The workers' memos have the lost readmission. She stays withdrawn, but her members are then reprieved, like those of a withdrawal that a restore repeats.

**Test.** `a_night_after_a_lost_readmission_outlives_a_removal_under_the_older_backup`.

**Cost.** Her pileups lie in the trash for seven days, unless a user withdraws her again.
