# A night waited for its baseline's list of samples

**Found by** an independent test of waits, in the runs that killed all holders of the ledger.

**How it showed.** A night made its pileups again from the files, and then waited for the workers that were down.

**Cause.** Its changes counted from the old members, whose labels only the old ledger had.

**Fix.** A member that is made again from the same file under the same sheet, withdrawals and remarks stands for the old one. The night still waits if a file of the baseline is gone or may have other labels, since nothing else can name those.

**Test.** `changes_are_told_though_the_last_nights_batches_are_on_workers_that_stay_down`.
