# A withdrawal by a former name was confirmed, and took nothing

An independent test of privacy found it. After a relabel had renamed a sample in a folder, a withdrawal by the old name said "withdrawn" and left all of her counts.

Any name with a recorded sex, or with a column that the next update would rename, passed for a sample. Now a name without reads is refused. With `--confirm` its sex is erased, and the command says that it took no reads.

`a_withdrawal_by_a_former_name_is_refused_whatever_is_kept_of_that_name` shows it.
