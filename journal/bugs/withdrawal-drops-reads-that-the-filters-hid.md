# A withdrawal drops an adopted file with another's reads that the filters had hidden

**How it showed.** It was a known issue. A file of hers also had reads without a group, all of which failed the last job's filters. The withdrawal took the whole file out of the data set.

**Cause.** For an adopted file, the last job's samples were taken as proof that it had no such reads.

**Fix.** An adopted file is read before it is dropped, as an upload is, unless it is called after her.

**Test.** `an_adopted_file_stays_for_reads_without_a_group_that_the_filters_have_skipped`.

**Cost.** One thread reads each such file of hers. One that has been archived must be dropped by hand first.
