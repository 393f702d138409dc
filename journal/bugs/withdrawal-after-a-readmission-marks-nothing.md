# After a readmission, withdrawing the other person of a file marks nothing

**How it showed.** An independent test of withdrawals saw it once. Only a sheet split a file between two people. One was withdrawn, a night ran, and she was readmitted. Withdrawing the other then left the file unmarked.

**Cause.** The newest output had counted the marked file, which the data set no longer had. So the file went by its header, which names neither.

**Fix.** An output with a sheet does not say whose the files are if it has left out somebody who was readmitted since. An older one with that sheet does, or else the withdrawal is refused.

**Test.** `a_readmitted_sample_has_her_part_of_a_file_that_only_the_sheet_splits`.

**Cost.** After a readmission, a withdrawal may have to wait for the next night.
