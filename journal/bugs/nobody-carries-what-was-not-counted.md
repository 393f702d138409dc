# Nobody carried what the job had not counted

**Found by** an independent test of the answers to questions.

**How it showed.** `--carriers` outside a job's regions printed an empty table, with a warning. After `--only-sites` with over a million sites there was not even that.

**Cause.** The check only warned, and looked only at the job's regions, which so many sites do not become.

**Fix.** It refuses, unless `--allow-partial` is given. After `--only-sites`, the output's own rows say what was counted. Plain rows of a partly counted region still only get a warning, since a gene's rows are a sound cut of an exome.

**Test.** `carriers_are_refused_where_the_job_has_not_counted`.

**Cost.** Regions of an `--only-sites` output take a second round.
