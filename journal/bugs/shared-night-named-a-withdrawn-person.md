# A shared night named a person who was only in an unshared job

**Found by** an independent test of privacy.

**How it showed.** Whoever had a share of one night could fetch its `changes.tsv`, which names those who were withdrawn since an earlier job.

**Cause.** The list was taken for a part of the output's rows.

**Fix.** If the list may name a withdrawn sample, it also takes the right to read the job that it counts from, or the data set. Leaving those lines out was no option, since a reader who applies the changes would then keep her.

**Cost.** A reader who is given only some nights is refused such a list, and fetches the whole output.

**Test.** `a_shared_night_names_nobody_who_is_only_in_a_job_that_is_not_shared`.
