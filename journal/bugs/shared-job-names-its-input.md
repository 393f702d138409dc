# A shared job's status names its input files

**How it showed.** In an independent test of rights, an analyst who had only a share of a job saw a file's name in the account of its time. Such a name may be a patient's.

**Cause.** Those names, and the texts that may quote the input, were withheld only from monitors.

**Fix.** They are withheld from all but the job's owner and the operators, in its status, the list of jobs, its trace and the answer to a question.
Its warnings and options stay shared, although they can name a file. A reader needs the first to judge the rows, and the second to assemble them.
The options hold the whole sample sheet, which remains a known issue. The leader does not look inside them, so the sheet would have to become an attachment with rights of its own. That was not tried.

**Test.** `a_share_of_a_job_does_not_tell_the_names_of_its_files`.

**Cost.** A reader must ask the owner why a shared job has failed.
