# One large withdrawal held every scheduler

An independent test of limits found it. A withdrawal of 1,000 samples from 400 files with 2,048 read groups each took over 30 s in one log entry, and all workers were dropped.

What the workers remember of each person in a file was found by going over all of its lanes again. It is now found for all persons in one pass.

`a_withdrawal_of_many_samples_costs_little_more_than_one_of_a_few` shows it.
