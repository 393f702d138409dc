# An import gave up a sum of two samples without asking

**Found by** a review of whether that loss is always confirmed.

**How it showed.** A withdrawal that cost nobody anything in a folder reached the data set, whose other store had her only in one sum with a relative. That sum was destroyed.

**Cause.** An export or an import marks its withdrawals as confirmed, since it has proved whose the reads are. That mark also confirmed every loss.

**Fix.** A carried withdrawal confirms no loss. The erasure waits, and the listing says for what.

**Test.** `a_withdrawal_that_an_import_passes_on_gives_up_no_sum`.
