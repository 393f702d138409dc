# A restore left a copy of a withdrawn person's file readable

**Found by** [the catalog's model](../catalog-model.md), which excused it.

**How it showed.** A backup has her file under two names, and the data set was made anew with one before she withdrew. After the restore both stayed, and `wordcount` read them.

**Cause.** The memo said that one file of that content was dropped. The lost history might have given the other to somebody else, so neither was dropped.

**Fix.** The memo now says whether that history knew the content as anybody else's. If not, every copy is dropped.
A review of the fix found that her files also stayed if the restored data set had no other, since it cannot be empty. Nobody may read such a data set until the withdrawal is repeated.

**What is left.** The memos of version 8 do not say that. Repeating the withdrawal makes a new one.

**Cost.** One byte for each file in a memo.

**Tests.** `a_copy_of_her_file_that_the_withdrawal_has_never_seen_leaves_a_restored_data_set`, `a_restored_data_set_that_has_only_her_file_is_not_read`, and the model without its excuse.
