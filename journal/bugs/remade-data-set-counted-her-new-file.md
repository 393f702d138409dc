# A data set that was made again after a restore counted a withdrawn person's new file

**Found by** a review of the fix for lost withdrawals.

**How it showed.** The restored backup lacked the data set. It was made again with only a new file of hers, which was counted.

**Cause.** A lost withdrawal waited for one of its contents.

**Fix.** A job is refused while some reads have both the name and a read group of such a withdrawal. The owner withdraws them, or gives them another name. Reads with only the name are still a namesake's, as in any new data set.

**Test.** `a_lost_withdrawal_holds_in_a_data_set_that_is_made_again_of_her_new_files`.
