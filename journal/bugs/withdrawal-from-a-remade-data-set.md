# A restore undid a withdrawal from a data set that had been made anew

**Found by** an independent test of the operator's tools.

**How it showed.** After a backup, a data set was removed and adopted again under its name, and a person was withdrawn. The night after the restore counted her.

**Cause.** The memo named the data set by its id, which the backup does not have.

**Fix.** It names the owner and the data set's name. If the two data sets have different people of one label, the restored one's is left out too until she is readmitted. Her files stay, since those go by their content.

**Test.** `a_withdrawal_from_a_data_set_that_was_made_anew_holds_for_the_restored_one`.

A review of the fix found that her file was missed if the older data set had it under another name. It is now marked there: `her_file_is_marked_in_a_restored_data_set_that_calls_it_otherwise`.
