# A backup from the middle of a lazy adoption brought a withdrawn person's file back

**Found by** an independent test of the operator's tools.

**How it showed.** She went by a sample sheet. After the restore, a night without the sheet counted her reads under the header's name.

**Cause.** The memo knew her file by its hash, which the backup lacked. And a data set that is still being listed cannot be edited, so nothing was dropped or marked.

**Fix.** A file without a hash is recognized by its copies. Where the data set cannot be edited, each job gets her files as marked, also those that have yet to be listed. It then leaves her out by the sheet, or fails. To fail the adoption was rejected, since a nightly script would adopt the folder again, without the withdrawal.

**Test.** `a_backup_from_the_middle_of_a_lazy_adoption_does_not_bring_her_reads_back`.

**A review of the fix** found two more triggers.

| Trigger | Fix | Test |
|---|---|---|
| Only `variants` heeds a mark, so other kinds of job read her file. | The edit is made when the listing ends. New jobs of other kinds are told to try again until then. | `no_kind_of_job_reads_her_file_after_such_a_backup` |
| The restored file has no hash, as with `--trust-copies`, and the memo is of a later data set. | A file without a hash that has the name of hers is taken for hers if its header names her. Otherwise it is marked as a copy, if the cluster has had a sheet. A job then needs a sheet that says whose it is. | `a_trusted_copy_is_dropped_after_a_restore_if_its_name_and_its_header_are_hers`, `her_file_is_known_in_a_restored_data_set_that_has_trusted_its_copies` |

**Still open.** A file that is only marked is read by other kinds of job. To drop it by its name alone would take out another person's file where [two have swapped their names](restore-drops-anothers-file-after-swapped-names.md).
`a_trusted_copy_is_dropped_after_a_restore_if_only_a_sheet_called_it_hers` is expected to fail.
