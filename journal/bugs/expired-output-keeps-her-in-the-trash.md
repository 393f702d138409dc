# An expired output keeps a withdrawn person in the trash

**How it showed.** While we wrote a search of the workers' folders after random histories, the manual turned out to excuse this: an ordinary output that had expired kept her name and counts for seven days after her withdrawal.

**Cause.** The catalog forgot at the expiry which files the output had counted.

**Fix.** Its data set remembers the keys of those files, and a withdrawal erases the outputs that have one of hers under her name. A review showed that the file alone is no proof. Erasing all of the data set's expired outputs would have taken those without her from a backup.
An output that never had a record of its files cannot be told, and stays for its seven days.

**Tests.** `a_withdrawal_erases_the_expired_outputs_that_have_her_and_no_others`, and the search itself, `nothing_of_a_withdrawn_person_is_left_on_any_worker`.

**Cost.** Up to 500,000 numbers in the metadata for each data set.
