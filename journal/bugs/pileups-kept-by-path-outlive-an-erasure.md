# Pileups that were kept by a file's path outlive her erasure

**How it showed.** In an independent test of withdrawals, a folder was counted by its path before it was adopted. After her withdrawal nothing was pending, but her pileups were still in the workers' `kept` folders.

**Cause.** Kept runs were deleted by the data set's key for a file. A job over a path keeps them under another.

**Fix.** A worker that hears of a withdrawal drops all runs that it keeps by path. One that was down hears of it when it joins. Deleting only those of her adopted paths would have missed links, copies and the sources of uploads.

**Test.** `pileups_that_were_kept_by_path_go_with_a_withdrawal_also_on_a_worker_that_was_down`.

**Cost.** After any withdrawal, the next job over paths reads all of its files again. Jobs over data sets lose nothing.
