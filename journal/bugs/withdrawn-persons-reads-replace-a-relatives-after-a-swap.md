# A withdrawn person's reads replace a relative's after a swap

**How it showed.** An independent test of withdrawals used a file whose header had two people swapped, and a sheet that corrected that. One was withdrawn, and her lines were deleted. The next night succeeded, with her reads in her relative's column. So did a job with no sheet.

**Cause.** A job that had no lines for her left out the read groups that the header gave her. Nothing recorded which groups had been hers.

**Fix.** The withdrawal keeps which of a shared file's groups the sheet gave her, as hashes. A job that would count one of them fails, unless its own sheet has lines both for her and for that group. A check of the job's sheet alone could not catch the job that has none. Refusing every job without a sheet would also have stopped those whose headers are right.

**Test.** `a_job_without_her_lines_fails_only_if_the_header_gives_her_reads_to_another`.

**Cost.** The withdrawal reads the options of the job that names the files. Version 7 stores her lines in the catalog and the memos, and sends them with each job. A withdrawal by version 6 has no such record. After one, a sheet that gives her header's group to a relative fails without her lines, but a job with no sheet still goes by the header.

**A review of the fix** found that her line for a whole file barred sound pooled jobs, which is mended. It also found two triggers that stay open. Her lines are known by the file's content, so a replaced file loses them:
`a_swapped_file_that_is_replaced_does_not_give_her_reads_to_another`. And they come only from the latest job, so one without a sheet hides the sheet of version 6.
