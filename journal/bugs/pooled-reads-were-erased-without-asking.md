# A withdrawal took another's pooled reads without asking

**Found by** an earlier review of pooled stores.

**How it showed.** Reads without a group had been pooled with a sample that is called as their file is. A sheet then gave them to somebody else, and they went with that sample.

**Cause.** The question left out lanes that may have no reads.

**Fix.** It includes such a lane once a sheet has given it to somebody.

**Test.** `a_withdrawal_asks_before_it_destroys_pooled_reads_without_a_group`.
