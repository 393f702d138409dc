# A job dropped a relative's reads without a group

An independent test of cohorts found it. A shared file was named after one sample, and a sheet gave its reads without a group to another. Once the first had withdrawn, a job without the sheet silently lacked those reads.

The map was not told whose they were, and went by the file's name. It is told now. A pooled job counts them, and any other fails for want of the sheet once it meets one.

`reads_without_a_group_stay_their_persons_when_the_files_namesake_withdraws` shows it.
