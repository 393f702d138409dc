# A withdrawn person's reads replace a relative's after a swap

**How it showed.** An independent test of withdrawals used a file whose header had two people swapped, and a sheet that corrected that. One was withdrawn, and her lines were deleted. The next night succeeded, with her reads in her relative's column. So did a job with no sheet.

**Cause.** A job that had no lines for her left out the read groups that the header gave her. Nothing recorded which groups had been hers.

**Fix.** The withdrawal keeps which of a shared file's groups the sheet gave her, as hashes. A job that would count one of them fails, unless its own sheet has lines both for her and for that group. A check of the job's sheet alone could not catch the job that has none. Refusing every job without a sheet would also have stopped those whose headers are right.

**Test.** `a_job_without_her_lines_fails_only_if_the_header_gives_her_reads_to_another`.

**Cost.** The withdrawal reads the options of the job that names the files. Version 7 stores her lines in the catalog and the memos, and sends them with each job.

**A review of the fix** found that her line for a whole file barred sound pooled jobs, which is mended. It also found three more triggers.

| Trigger | Fix |
|---|---|
| The file is replaced, and her lines were known by its content. | They pass to a file that has its name, or that declares the same people once it has left. A job that would count one of her groups there fails, unless its sheet has a line for that very group. |
| A later job without a sheet hid the sheet of version 6. | The withdrawal also reads the options of the old outputs. |
| Version 6 made the withdrawal, and kept no lines. | A job without a sheet is refused if an output, a store or a later job shows that the data set has one. Repeating the withdrawal records the lines. |

The tests are `a_swapped_file_that_is_replaced_does_not_give_her_reads_to_another` and `a_sheet_of_version_6_that_undid_a_swap_is_not_overruled_by_a_job_without_one`.
A replacement that gives her group's name to another person now needs a line in a sheet.

If all outputs and stores with the old sheet are gone, the cluster is exactly one whose headers were right. We did not refuse those too: it would stop the nights of everybody who has never had a sheet, until they write one for all their files.
