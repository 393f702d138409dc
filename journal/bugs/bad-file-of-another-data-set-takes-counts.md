# A bad file was set aside though its sample had been counted in another data set

A review of the rule for bad files found it. The rule compared lanes within one data set. When that was removed and adopted again, the night with the advised `--since` set a damaged file aside, and listed its sample as withdrawn.
A job over two data sets likewise set aside a bad successor that had been added to the other one.

A bad file is now checked against the losses of all of the job's data sets. If the changes count from a job over another data set, no file of that job's samples is set aside, unless that job has set it aside too.
`a_counted_sample_is_not_withdrawn_for_a_bad_file_in_a_data_set_that_is_made_again` and `a_bad_successor_in_another_data_set_of_the_job_is_not_set_aside` in `untidy/counted.rs` show it.
