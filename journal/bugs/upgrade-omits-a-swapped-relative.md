# After the upgrade, a job without the sheet omitted a swapped relative

**How it showed.** An independent test of the upgrade found it. Version 7 had withdrawn one of two persons whose headers were swapped. A job without the sheet then left the other out, with no warning.

**Cause.** Such a job is refused if the withdrawn reads have another name in their header. Version 7 had not recorded that name, and an unknown one counted as the right one.

**Fix.** An unknown one refuses the job too, until a sheet has settled the file.

**Test.** `a_job_without_the_sheet_does_not_leave_out_a_swapped_relative`.
