# An expired output keeps a withdrawn person in the trash

**How it showed.** While we wrote a search of the workers' folders after random histories, the manual turned out to excuse this: an ordinary output that had expired kept her name and counts for seven days after her withdrawal.

**Cause.** The catalog forgot at the expiry which files the output had counted.

**Fix.** Its data set remembers the keys of those files, and a withdrawal erases the outputs that have one of hers under her name. A review showed that the file alone is no proof. Erasing all of the data set's expired outputs would have taken those without her from a backup.

That missed the outputs that had pooled or renamed her. The file alone is proof if the job chose no samples, and she was not withdrawn at its time. So the data set also remembers the job, and the files that it counted whole.

This is still open for an output that never had a record of its files. Nothing tells whether her file was in the data set then, and a guess would destroy others' outputs. Nor is a former file surely hers by its header if the data set has a sheet.

**Tests.** `a_withdrawal_erases_the_expired_outputs_that_have_her_and_no_others`, and the search itself, `nothing_of_a_withdrawn_person_is_left_on_any_worker`.
For other names, `a_withdrawal_erases_the_expired_outputs_that_have_pooled_or_renamed_her` and `a_withdrawal_spares_an_expired_output_that_has_pooled_her_file_in_her_absence`.
`a_withdrawal_erases_an_expired_output_that_has_no_record_of_its_files` is expected to fail.

**Cost.** Up to a million numbers in the metadata for each data set.

**Since.** [Labels on blobs](../blob-labels.md) have closed what was open here.
