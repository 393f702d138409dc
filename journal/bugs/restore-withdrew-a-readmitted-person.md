# A restore withdrew a readmitted person again

**Found by** [the catalog's model](../catalog-model.md), which excused it.

**How it showed.** A backup from before a readmission is restored, and she is left out again. That history's memos of her withdrawal then dropped her files from a newer backup too.

**Cause.** A lost readmission only cancelled a lost withdrawal. Memos of different histories have no order, so making it again might have undone a later withdrawal.

**Fix.** A readmission's memo names its data set by id, and the memos of the withdrawals that it undoes. It is made again once most workers have been heard, if no other withdrawal of that name is known. A withdrawal that is repeated in a new epoch gets a new memo for that reason.
A readmission may now be repeated, since the manual used to ask for that after a restore.

**What is left.** Files that were added after the backup are gone as after any restore, hers too. The script that showed this bug expected them back, so its test adds the file again.
A readmission of version 8, or one that only a late worker or a clone tells of, is not made again.

**Cost.** One more memo for each readmission.

**Tests.** `a_readmission_outlasts_a_restore_and_may_be_repeated`, `a_lost_readmission_undoes_no_later_withdrawal`, and the model without its excuse.
