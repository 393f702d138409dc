# A restore forgot a withdrawal from a data set that was newer than the backup

**How it showed.** An independent test of restores found it. The owner repeated the adoption, as the manual says, and the withdrawn person was counted.

**Cause.** A recalled withdrawal was applied only to a data set that existed at that moment. The model did the same, and so could not notice.

**Fix.** It now waits for its contents in any later data set of that name and owner, until a readmission. A namesake with other files loses nothing. The model demands the same. Version 8 kept no record of which withdrawals it had passed over, so those must be repeated.

**Test.** `a_lost_withdrawal_holds_in_a_data_set_that_is_made_again_until_a_readmission`, `a_lost_withdrawal_takes_nothing_from_a_namesake`, and the catalog's model.
