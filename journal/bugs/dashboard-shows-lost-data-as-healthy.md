# The dashboard showed lost data as healthy

**How it showed.** An independent test of the dashboard in Chromium killed workers, and saw a plain "0" where `data ls` said "0 of 3". Stores, sick workers and failed disks were left out. So were the warnings of a job.

**Cause.** The page judged the raw figures with code of its own, which had fallen behind that of the command line.

**Fix.** The command line's words moved to the crate `web`, and the API sends them. Copying the rules into the page's script would have let them drift again.

**Test.** `the_cluster_has_the_rows_of_data_ls_and_the_warnings_of_nodes`, and `a_jobs_warnings_are_in_its_report`.

**Cost.** Two answers of the API are longer.
