# A withdrawal was lost if an operator made the data set again

**Found by** an independent test of backup and restore.

**How it showed.** An analyst made a data set after the backup, and withdrew somebody from it. After the restore the operator adopted the same files under the same name, and the next night counted that person without a word.

**Cause.** A remembered withdrawal waited for a data set of the same name and the same owner.

**Fix.** It waits for the name and for her files' contents, whoever makes the data set. One of another user that the backup itself has is left alone, since that is not made again.

**Test.** `a_lost_withdrawal_holds_if_an_operator_makes_an_analysts_data_set_again`.
