# A backup from the middle of a lazy adoption brought a withdrawn person's file back

**Found by** an independent test of the operator's tools.

**How it showed.** She went by a sample sheet. After the restore, a night without the sheet counted her reads under the header's name.

**Cause.** The memo knew her file by its hash, which the backup lacked. And a data set that is still being listed cannot be edited, so nothing was dropped or marked.

**Fix.** A file without a hash is recognized by its copies. Where the data set cannot be edited, each job gets her files as marked, also those that have yet to be listed. It then leaves her out by the sheet, or fails. To fail the adoption was rejected, since a nightly script would adopt the folder again, without the withdrawal.

**Test.** `a_backup_from_the_middle_of_a_lazy_adoption_does_not_bring_her_reads_back`.

**Still open,** by a review of the fix. Only `variants` heeds a mark, so other kinds of job read her file. The edit would have to be repeated when the listing ends, beside a job that is already counting, and that was not tried.
A file under `--trust-copies` has no hash by which a later data set's memo could know it. Both have expected failures in `older_data_sets.rs`.
