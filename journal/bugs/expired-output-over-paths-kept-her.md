# An expired output of a job over paths kept a withdrawn person

**Found by** [the design of the blobs' labels](../blob-labels.md#what-is-left-to-a-purge), which left it to a purge.

**How it showed.** A job names her file by its path, and its output expires. Her withdrawal left it in the trash for up to seven days.

**Cause.** Such a job has no lanes, and kept no record of its files that outlasted the output.

**Fix.** The job records a hash of each file's real path, length and times. A withdrawal compares those with the adopted copies of her files, also if they were adopted after the job. A match gives the job that file's lanes, so its expired output is erased like any other.
Only the data set's owner's jobs are compared. Otherwise anybody could adopt a file in order to destroy a colleague's expired outputs.

**What is left.** These are still listed as doubtful: a job that chose samples, skipped unknown ones or set a file aside, one of version 8, and one that read a copy or the source of an upload. An upload records no times, so its source may have been rewritten.

**Cost.** About nine bytes of metadata for each path, until the output has left the trash.

**Test.** `a_withdrawal_erases_the_expired_outputs_that_have_read_her_adopted_file_by_its_path`.
