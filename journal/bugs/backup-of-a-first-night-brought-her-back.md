# A backup from the middle of a lazy adoption brought a withdrawn person's file back

**Found by** an independent test of the operator's tools.

**How it showed.** She went by a sample sheet. After the restore, a night without the sheet counted her reads under the header's name.

**Cause.** The memo knew her file by its hash, which the backup lacked. And a data set that is still being listed cannot be edited, so nothing was dropped or marked.

**Fix.** A file without a hash is recognized by its copies. Where the data set cannot be edited, each job gets her files as marked, also those that have yet to be listed. It then leaves her out by the sheet, or fails. To fail the adoption was rejected, since a nightly script would adopt the folder again, without the withdrawal.

**Test.** `a_backup_from_the_middle_of_a_lazy_adoption_does_not_bring_her_reads_back`.
