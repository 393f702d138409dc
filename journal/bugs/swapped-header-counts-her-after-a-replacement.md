# A swapped header has a withdrawn person counted after her file is replaced

**Found by** a review of [an earlier fix](withdrawn-persons-reads-replace-a-relatives-after-a-swap.md).

**How it showed.** A header had two people swapped, a sheet corrected that, and one of them was withdrawn. In each of these cases, a job without the sheet succeeded with her reads in her relative's column.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The replacement has only her groups. | It was taken for a file whose groups were numbered anew. | The job fails, since the two cannot be told apart. A line for the group, or a new name for the file, settles it. | `a_replacement_that_has_only_her_groups_needs_a_line_for_them` |
| It has a new name, and a third person is then readmitted. | The two files no longer seemed to declare the same people. | The new one may also declare those who were readmitted. | `a_replacement_under_a_new_name_is_known_after_a_third_persons_readmission` |
| Version 6 withdrew her, and the file is replaced before or after the upgrade. | Only marked files needed her lines, and a replacement has no mark. | Once such a file has left, every file that declares her among others needs them. | `swapped_headers_need_the_sheet_after_a_withdrawal_by_version_6`, `a_file_that_version_6_has_marked_is_not_counted_by_its_header_once_it_is_replaced` |
| Only a store has the old sheet, which is large. | The leader cannot look into attached options. | [The client does](old-withdrawal-refuses-sound-jobs.md). | `a_large_sheet_of_version_6_counts_though_only_a_store_has_it` |
| The file was replaced between the last job with the sheet and her withdrawal. | An old sheet was heard only on the files that it had counted. | Its lines for read groups also hold for a later file of that name. | `a_sheet_of_version_6_holds_for_a_file_that_was_replaced_before_her_withdrawal` |

**Cost.** The reply that lists a data set's outputs has one more field.

**Still open.** If version 6 withdrew her and nothing has the sheet any more, the cluster is exactly one whose headers were right. To refuse it would stop everybody who has never had a sheet.
`a_sheet_of_version_6_counts_though_nothing_has_it_any_more` is expected to fail.
