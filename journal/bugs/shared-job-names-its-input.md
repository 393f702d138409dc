# A shared job's status names its input files

**How it showed.** In an independent test of rights, an analyst who had only a share of a job saw a file's name in the account of its time. Such a name may be a patient's.

**Cause.** Those names, and the texts that may quote the input, were withheld only from monitors.

**Fix.** They are withheld from all but the job's owner and the operators, in its status, the list of jobs, its trace and the answer to a question.
A reader needs its warnings to judge the rows, so those lose only the names that they list.

She needs its options to assemble the rows, and they held the whole sample sheet. The leader cannot look inside them, least of all when they are attached. So the client now prepares a second set without the sheet,
the files' indexes and the others' sexes, and the leader gives readers only that. Moving the sheet out of the options instead would have changed the hash by which a repeated job is known. Outputs of earlier releases have no second set.

**Tests.** `a_share_of_a_job_does_not_tell_the_names_of_its_files` and `a_share_of_some_samples_does_not_name_the_others`.

**Cost.** A reader must ask the owner why a shared job has failed.
