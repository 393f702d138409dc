# A withdrawal while the disks were late cost a relative's counts

**Found by** an independent test of archived reads.

**How it showed.** The workers started on empty mount points. Their disks came back whole, but a shared file's member had been given up.

**Cause.** An empty disk was taken for a lost one.

**Fix.** Such a member is given up only when the owner repeats the withdrawal with `--confirm`.

**Test.** `a_withdrawal_while_the_disks_are_late_keeps_the_others_counts`.

**Cost.** If a range is really lost, the erasure of a shared file waits for the next night or for the owner.
