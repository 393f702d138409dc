# A restore after a trial let a swapped sheet through

**How it showed.** An independent test of the fixes for restores found it. A job with `--samples` tried a sheet's line for a new file. After a restore, a sheet that swapped two recorded samples was accepted, and a withdrawal then dropped the other's upload.

**Cause.** The workers remembered that trial as a relabel, and a lost relabel unsettles every lane.

**Fix.** A trial is remembered only where the data set goes by its headers. With a sheet, no withdrawal goes by a header anyway.

**Test.** `restores::a_lost_trial_of_a_new_file_unsettles_no_other`.
